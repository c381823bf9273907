# A review of the repairs at the edge

Someone who did not write them attacked the repairs to W3, N2, N3, S2, S3, S6, S8 and X4. The table says what was found. Each test was committed as expected to fail.

| | What happens | Cause | Test |
|---|---|---|---|
| U1 | After a recovery, the copy of a logbook that has lost stops the one that has won, for good. | It records its next binding before it looks for its anchor, and that takes a number which the winner needs. | `the_copy_of_a_logbook_that_wins_after_a_recovery_goes_on`, and `test_forgetting.py` |
| U2 | After two recoveries, the copy that has lost is told "settled" of the other's payment. | It has left two such bindings, and an opening checks only the last two. | `test_forgetting.py` |
| U3 | A copy that lost after a recovery opens again past retention, and pays a name a second time. | Its star from before the recovery stays in the file. | `test_forgetting.py` |
| U4 | An open logbook pays nothing while the only replica that keeps its anchor is down. | The lookup gets `history_missing`, and the anchor never moves on. | `idle_logbook_stalls_while_a_keeper_is_down` |
| U5 | With a `tls.key` that has lost its sealed line, a replica is healthy, but only the Rust client can reach it. | The file is taken for one of an earlier build. | `key_without_its_sealed_line_shuts_clients_out` |
| U6 | `hold confirm` tells a true repeat `conflict`, and another request "settled". | Its search ends after 1,024 pages of the feed, and it then guesses. | `hold_confirm_guesses_on_a_busy_feed` |
| U7 | `kestrel feed` says that history "is no longer kept" while a replica that is down keeps it. | It starts at the earliest block that is in reach. | None. U4's case prints it. |

U2 and U3 were shown against the Python tests' model of a ledger, and the others on real replicas.

W3's repair costs more than its round trips, because a member gets only [ten barriers a second](../docs/limits.md#linearizable-reads) at a gateway. In one run on a busy machine, with three
replicas on loopback, a Python logbook fell from 81 to 16 payments a second with one thread, and from 282 to 165 with 128.

## What held

On real replicas, the Python client paid after a renewal, after each step of replacing the authority, and after a restore. A sealed line that was altered, or was another replica's,
was refused at the start. After a restore, a kept cursor went on, a void one was refused, and `hold confirm` told a repeat from a conflict.

The tokens in the ClientHello, the sealing itself, the lease's claim and the closing at a recovery were only read, and nothing was found beyond what their pages admit.
No repair was undone to see its tests fail.
