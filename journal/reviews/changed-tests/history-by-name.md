# Tests that changed when history came to be given up only by name

**Summary:** `floor raise --yes` is gone, so its callers name the blocks that they give up.

| Test | Change | Why it is as strict |
|---|---|---|
| Each caller of `floor raise --yes` | It passes `--give-up` with the blocks below the new floor. | The same floor is set at the same moment. |
| `blocks_that_every_replica_lacks_are_called_lost_until_the_floor_passes_them` | It takes the backup that `status` now advises, and runs the advised command unchanged. | It no longer adds an option to the advice. |
