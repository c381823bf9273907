# Verdict: fails (known)
"""As recover_overlooks_an_archive_that_is_not_listed.py, but the archiver first runs after the only disk that is left
has stopped. That disk is the same whether or not an archive was ever made.
"""

import runpy
import sys

sys.argv.append("--late")
runpy.run_module("recover_overlooks_an_archive_that_is_not_listed")
