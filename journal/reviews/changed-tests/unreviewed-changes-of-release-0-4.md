# The changes of release 0.4.0's tests that had no review

**Summary:** What an audit found weaker is restored, or has an expected failure. Three unit tests are sound. The storm's judge has one excuse that is too wide, which its traffic did not reach.

The reader wrote none of these changes, and ran only the storm.

| The change | Where it stands |
|---|---|
| `676a5927` took `Submit` and `Feed` out of fuzzing, and a demand for credit out of `live_feeds.rs` | [Restored](shares-of-a-gateway.md). The target `port` has both streams, and CI runs 1,500 of its mutations. The test waits for the credit, and fails without it |
| Four cases came to hold after partial fixes | What was left of two is now expected to fail, in `own_token_passes_on_a_fork_below_the_floor.py` and `stolen_archivers_key_deletes_history_past_retention.py`. The logbook's is fixed under rules 5, and expected to fail under rules 4. The second customer's [is a stated limit](copies-and-late-instructions.md) |
| `a47a36c5` gave `a_members_file_of_ids_leaves_room_for_the_others_reads` ten times the time | Sound. The time is virtual, and only lets the reads end. The test's subject is their order, which is unchanged. It was ten minutes old |
| `2d9a90b8` expects three dials in one row of `it_dials_only_the_replicas_…`, and not two | Sound. The count is exact, and still below the four of a client that dials all. The test was twelve minutes old |
| `3158a216` gave `one_members_queue_slows_a_crowd_…` another trigger, and two seconds | Sound. The backoff now follows the leader's queue, and the load is an average that takes a second to rise. The quiet crowd is watched for longer. A new test demands that a crowd which is already busy backs off within 450 ms, and the planted `flooder-sets-backoff` names this one |
| The storm's judge excused answers of release 0.3.0 | Deleted in `fbb88c58`. It excuses nothing of 0.4.0 |
| It allows `too_old` for a request with no number, by `oldest_needed` | See below |

## The excuse for `too_old`

The judge allows that answer if the floor has passed the request's `since`, its first attempt, or the payment that it returns or names. That follows [the manual](../../../docs/payment-ids.md#how-long-it-holds), but for two cases:

- A repeat must get its first outcome while that is retained, however old its `since` is. The judge would excuse `too_old`.
- An id with no `since` must be paid until the table has forgotten one. The judge would excuse `too_old` once the floor has risen.

One storm was recorded at `2d5012a28`, with `--seconds 100 --seed 4 --rate 500 --workers 1 --full-table --retaining 7`, and its answers were counted.
No answer was to a repeat with an aged `since` and a retained first attempt. Of 1,835 requests with ids and no numbers that were too old, the 232 transfers all had a first attempt below the floor. The rest were returns and notices.
So a narrower excuse would change no verdict, and the judge was left alone. The storm would first need traffic that repeats a payment under a much older `since`.
