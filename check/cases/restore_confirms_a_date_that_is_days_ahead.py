# Verdict: holds (known)
"""K35. As wrong_clocks_carry_the_date_ahead_unconfirmed.py, but `restore` runs while the clocks are five days ahead."""

import runpy

runpy.run_module("wrong_clocks_carry_the_date_ahead_unconfirmed", {"AHEAD_DAYS": 5})
