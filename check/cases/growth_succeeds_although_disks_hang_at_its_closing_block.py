# Verdict: holds (found)
"""As growth_is_undone_if_disks_hang_at_its_closing_block.py, but only the command's exit code is judged."""

import runpy
import sys

sys.argv.append("--mend")
runpy.run_module("growth_is_undone_if_disks_hang_at_its_closing_block")
