# A test of recovery waits for its own block

The set-up of `a_recovery_completes_a_change_that_only_the_last_disk_holds` now waits for the block with the roster, and not for any block that is not final ([the bug](../../bugs/tests/change-not-yet-ordered.md)). Its faults and assertions are unchanged.

A second reader found it as strict as before.
