# Verdict: fails (found)
"""As open_revokes_the_key_that_replaced_a_named_one.py, but the new key is added with a copy of the profile."""

import runpy

runpy.run_module("open_revokes_the_key_that_replaced_a_named_one", {"IS_ELSEWHERE": True})
