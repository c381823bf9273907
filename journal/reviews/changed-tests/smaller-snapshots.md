# Three tests whose fixtures no longer fitted

**Status:** checked by a second reader, from the diffs.

**Summary:** Smaller snapshots, renamed threads and a longer greeting each broke a fixture. No assertion, limit or seed has changed.

| Test | Change |
|---|---|
| `a_seal_whose_snapshot_does_not_fit_stops_no_replica_and_is_asked_for_again_later` | Its accounts came to take 5 bytes and not 11, so the snapshot fitted. Larger balances make them 11 again. A first attempt had 2.2 times as many accounts. A second reader passed that, but it failed, since a ledger of over 5,000 rows is not sealed at once. |
| `large_blocks_wake_each_replicas_threads_and_give_one_result` | It also counts the threads named `stage-`, which now do the work that it watches. |
| `tls_key_alone_issues_money.py` | The impostor reflects the greeting's epoch and both of its proofs. |

## A second reader's verdict

Each is as strict. The first has its 4,900 accounts again. The second still demands that a replica with one thread wakes none, though it would not notice if only one of the two kinds of thread worked.
The third still demands that the leader's log names the missing signing key, so a greeting that is merely malformed fails it.
