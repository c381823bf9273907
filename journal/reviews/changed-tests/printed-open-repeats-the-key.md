# The printed `open` repeats `--key`

**Status:** a second reading found it as strict as before.

`a_run_succeeds_if_an_earlier_recovery_ends_under_it` gives `recover` a `--key`, and demanded that the printed `open` lack it. That was [a bug](../../bugs/recovery/printed-open-leaves-a-removed-observer-in-the-roster.md). The test now demands the whole command with that key.
