# A review of the tree for balance proofs, and of the fixes at the edge

This review attacked the fixes for [S6](../bugs/security/S6-admitted-exposures.md#proofs), Y1 to Y5, [Z2](../bugs/security/Z2-closed-sockets.md) and [Z3](../bugs/server/Z3-short-statement.md), at 086c38a.
It found no way to make digests differ, to prove a false balance, or to lose money.

- [K1: `kestrel init --genesis` printed a key if it was given the key's file](../bugs/security/K1-key-quoted-as-a-column.md)
- [K2: Strangers left closed sockets with the kernel at the peer port](../bugs/security/K2-closed-sockets-at-the-peer-port.md)
- [K3: One balance proof let a neighbour see when its owner next paid](../bugs/security/K3-one-proof-shows-the-next-payment.md)
- [K4: Balance proofs held up everybody's transfers](../bugs/server/K4-proofs-hold-up-transfers.md)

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
