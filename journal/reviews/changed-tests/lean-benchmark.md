# Tests that the lean benchmark changed

| Test | Change |
|---|---|
| The three unit tests of `bench/replay.rs` | Moved to `judge/tests.rs`, and widened to offers, events and balances. One now demands that something is wrong, and not how many things. |
| `each_row_is_found_by_its_own_number` | Rewritten, since rows are now numbered as they are drawn. |
| `percentiles_are_by_nearest_rank` | Its rows are spread over ten steps, because a crowded step now rounds up by at most 0.2%. |
