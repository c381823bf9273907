# Verdict: holds (known)
"""K35. As wrong_clocks_carry_the_date_ahead_unconfirmed.py, with --steps."""

import runpy
import sys

sys.argv.append("--steps")
runpy.run_module("wrong_clocks_carry_the_date_ahead_unconfirmed")
