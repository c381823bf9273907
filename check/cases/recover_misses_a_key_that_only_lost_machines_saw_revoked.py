# Verdict: fails (K32)
"""As recover_misses_a_key_that_was_revoked_elsewhere.py, but the replicas lose their lists with their data."""

import runpy
import sys

sys.argv += "--elsewhere", "--machines"
runpy.run_module("recover_settles_a_revoked_keys_payment")
