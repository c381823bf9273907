# Verdict under rules 2: holds (found)
"""As cut_drops_another_members_acknowledged_payment.py, but member 3 pays first. The cut then costs nobody else."""

import runpy
import sys

sys.argv.append("--control")
runpy.run_module("cut_drops_another_members_acknowledged_payment")
