# Tests that the lean benchmark changed

| Test | Change |
|---|---|
| The three unit tests of `bench/replay.rs` | Moved to `judge/tests.rs`, and widened to offers, events and balances. One now demands that something is wrong, and not how many things. |
| `each_row_is_found_by_its_own_number` | Rewritten, since rows are now numbered as they are drawn. |
| `percentiles_are_by_nearest_rank` | Its rows are spread over ten steps, because a crowded step now rounds up by at most 0.2%. |

## The independent check

Each replacement was read against the old test, and is as strict.

- All seven wrong logs are still there, and each must now be caught for its own reason. The wrong and the repeated balance are there too. Their count is no longer checked, but a run fails on any count above zero.
- Every row must still be found by its own number, and an unused number must find none.
- The percentiles keep their exact values. A new test holds a crowded step's rounding to 0.2%, and only upwards.
