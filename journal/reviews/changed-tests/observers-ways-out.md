# Tests changed now that observers count as holders of blocks

Each keeps all its demands.

| Test | What is new |
|---|---|
| `recover_gives_up_what_an_observer_holds.py` | The [refusal](../../bugs/recovery/recover-gives-up-an-observers-blocks.md) names `--without-observer`, and the recovery succeeds with that. |
| `status_calls_blocks_lost_that_an_observer_holds.py` | The [advice](../../bugs/retention/status-overlooks-an-observers-blocks.md) names the observer, and the cluster is healthy once that is promoted. |
| `after_a_recovery_an_observer_follows_unless_it_holds_what_was_given_up` | The recovery must first be refused. The test then gives up the observer that is ahead by name. |
| `an_observers_disk_is_enough_to_recover_from` | It leaves its observer stopped, so it now names that with `--without-observer`. |

## The second reading

All four only add demands or name an observer. A second reading ran both cases on 0.2.0, where they show their bugs.

After that reading, `voters_are_copying_the_history_that_only_a_released_voter_holds` was changed to expect the advice that names the observer.
