# Verdict: holds (known)
"""K35. As wrong_clocks_carry_the_date_ahead_unconfirmed.py, with --first."""

import runpy
import sys

sys.argv.append("--first")
runpy.run_module("wrong_clocks_carry_the_date_ahead_unconfirmed")
