# A review of the tree for balance proofs, and of the fixes at the edge

This review attacked the fixes for [S6](bug-S6-admitted-exposures.md#proofs), Y1 to Y5, [Z2](bug-Z2-closed-sockets.md) and [Z3](bug-Z3-short-statement.md), at 086c38a.
It found no way to make digests differ, to prove a false balance, or to lose money.

| | Finding | Cause | Seen on | Test, expected to fail |
|---|---|---|---|---|
| K4, S6 | **Balance proofs hold up everybody's transfers.** Among 10,000 members, 20 that each asked for 240 proofs a second raised another's median wait from 7 to 271 ms. Before the fix it rose from 5 to 12. Among 900 members it rose from 6 to 15 | Each proof computes the whole top tree again, on the execution thread. That takes 35 µs for 900 members and 436 µs for 10,000 | A real process, one run each on a busy machine | `a_proof_takes_about_as_long_among_ten_thousand_…` |
| K3, S6 | One proof that a member hands over lets a neighbour in the top tree see the block in which that member's accounts next change. The documents say that this takes two | The proof gives away its group's root, and a mask is made of only that and `rest` | The ledger | `one_proof_does_not_let_a_neighbour_watch_…` |
| K2, Z2 | A stranger that acknowledges nothing leaves closed sockets at the peer port: 9,105 with 22.5 MiB after 12 s. Only the kernel's `tcp_max_orphans` bounds them | That port closes a socket with its half of a handshake unacknowledged | Real processes | None |
| K1, Y5 | `kestrel init --genesis` prints a key if it is given the key's file | The error quotes the unknown column | A real process | `a_key_that_is_taken_for_the_accounts_…` |

An empty block also takes 40 µs among 900 members, 0.5 ms among 10,000, and 5.9 ms among 100,000. Only the operator can add members and accounts.

## What held

- **The digest.** `groups_that_grow_are_the_same_after_a_rollback_and_after_a_restore` mixes runs of new accounts, new groups, closed accounts, rollbacks and restores, on one to three threads. It compares
  each header with the model's, and verifies proofs from beneath speculation. It passed on 1,000 seeds, of which 40 are kept. It fails if a rollback forgets each owner's newest group.
- **False proofs and the index**, by reading. Leaves, nodes and `rest` have different hash keys, a group's capacity keeps the index within 32 bits, and no verifier bounds a path's length.
- **The tests.** That of S6 fails with its fix undone. The cases of Y1 to Y5 in `check/cases` fail at 47b0503 and hold now, as do three that restore a cluster.
- **Older files.** `start` refuses a new directory, one with no snapshot and one with snapshots. `salvage` refuses the last too, and `audit` and `restore` refuse a backup. Each names the version and
  changes none of those files, and the older build then serves again. So nothing carries a ledger from before the fix to after it. A new `kestrel backup` of an older cluster fails too, but blames the digest.
- **Last responses.** All 80 callers with a small window got the whole of a last response, a refusal or 107 KB, also after a pause of three seconds. Delay and loss were not tried.
- **Settings.** Transfers settled with intervals and block work of zero and at their bounds, with the smallest and largest link, and with the longest election timeout. They did not with
  `execution.slowdown_ns` at 20 seconds, which is for benchmarks only.
- **Y4, Z3 and the files in `deploy/`**, by reading. No client takes `draining` to mean that a request was not applied, and nothing that comes before `kestrel open` waits for `/readyz`.
