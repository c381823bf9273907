# Verdict: fails (known)
"""As restore_of_a_short_copy_overlooks_the_whole_archive.py, but nothing is left besides the short copy."""

import runpy
import sys

sys.argv.append("--alone")
runpy.run_module("restore_of_a_short_copy_overlooks_the_whole_archive")
