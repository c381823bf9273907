# Two cases now follow the way out that the fix offers

Each keeps all its demands, and has one more. A second reading is still to come.

| Case | What it also demands |
|---|---|
| `recover_gives_up_what_an_observer_holds.py` | The [refusal](../../bugs/recovery/recover-gives-up-an-observers-blocks.md) names `--without-observer`, and the recovery succeeds with that. |
| `status_calls_blocks_lost_that_an_observer_holds.py` | The [advice](../../bugs/retention/status-overlooks-an-observers-blocks.md) names the observer, and the cluster is healthy once that is promoted. |
