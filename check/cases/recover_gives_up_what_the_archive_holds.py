# Verdict: holds (known)
"""K4. As recover_gives_up_what_an_observer_holds.py, but only the archive holds the payment."""

import runpy
import sys

sys.argv.append("--archive")
runpy.run_module("recover_gives_up_what_an_observer_holds")
