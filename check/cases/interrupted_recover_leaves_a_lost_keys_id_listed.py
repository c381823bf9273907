# Verdict: holds (found)
"""As open_revokes_a_new_key_that_has_a_lost_keys_id.py, but `revocations` stays as a killed `recover` leaves it."""

import runpy
import sys

sys.argv.append("--list-untouched")
runpy.run_module("open_revokes_a_new_key_that_has_a_lost_keys_id")
