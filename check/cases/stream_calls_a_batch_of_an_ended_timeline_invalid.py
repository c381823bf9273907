# Verdict: holds (K27)
"""K27. As unknown_outcome_is_called_invalid.py, but for a batch of an ended timeline on the `Submit` stream."""

import runpy
import sys

sys.argv.append("--stream")
runpy.run_module("unknown_outcome_is_called_invalid")
