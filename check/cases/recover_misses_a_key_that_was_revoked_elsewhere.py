# Verdict: holds (known)
"""K3. As recover_settles_a_revoked_keys_payment.py, but the key is revoked from another machine."""

import runpy
import sys

sys.argv.append("--elsewhere")
runpy.run_module("recover_settles_a_revoked_keys_payment")
