# Verdict: holds (found)
"""As restore_takes_a_misplaced_copy_for_the_disk.py with --unfinished."""

import runpy
import sys

sys.argv.append("--unfinished")
runpy.run_module("restore_takes_a_misplaced_copy_for_the_disk")
