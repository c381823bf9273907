# Verdict: holds (found)
"""As fill_stops_at_a_damaged_pack.py with --removed."""

import runpy
import sys

sys.argv.append("--removed")
runpy.run_module("fill_stops_at_a_damaged_pack")
