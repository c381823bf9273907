# Migrating a ledger of 0.1.0

**Status:** current.

**Summary:** One plan, made from a majority's logs by frozen rules, adds one block and gives every replica the state after it as a new genesis.

**The problem.** Rules version 2 changes the digest, so this build cannot load a snapshot of 0.1.0 or reproduce its headers. A stored ledger must
still open whole. After a kill under load no single disk knows where it ends: in one such kill, six logs ended at block 5039, one at 5038, and no disk
knew of a certificate above 5036. [The guide](../../docs/migrating.md) says what was built. In each table below, only the chosen option was built.

## Who executes old blocks

| Option | |
|---|---|
| Branches for version 1 in the ledger | Rejected. The rows and the digest are about to be replaced, and both would have to stay on the fast path. |
| Demand a snapshot at the last block | Rejected. 0.1.0 takes none when it stops, and old backups need execution anyway. |
| Frozen rules, with the digest computed afresh as in the model | Rejected. Each block needs its digest, and that would hash 3 million accounts for each of thousands of blocks. |
| Frozen rules with a plain incremental tree, on one thread, without undo | **Chosen.** |

## Where the ledger ends

| Option | |
|---|---|
| Each replica at its last certificate | Rejected. A gateway acknowledges before any disk has the certificate, so this loses payments. |
| Always refuse until the old build has settled the logs | Rejected. It needs the old program, and an orderly stop still ends the replicas one by one. |
| Each machine decides from the surveys that it is given | Rejected. Two majorities can have different best logs, and the replicas would part. |
| One plan from the best log of a majority, copied to all | **Chosen.** A replica that is behind or empty needs no case of its own. |

A bare majority is not enough, because one of its disks may be an old copy. The migration asks for what [recovery](recovery.md) asks for: boot markers
or the operator's word for a majority, or else every replica. Each new log is then trusted exactly as far as the old one was.

## What it writes

- **A new genesis, and no certified snapshot.** A certificate would need four signing keys in one place, or another round between the machines. A replica that
  loses its disk later also needs a state that it can load. The first block after the start certifies the migration block as its ancestor.
- **The history stays in place.** It can be terabytes, and its format has not changed.
- **The migration block records its two free values,** the floor and the confirmed date, in its salt. So an audit repeats the step from the blocks alone.
- **Elapsed time starts at the last header's date.** Each hold then keeps its expiry as a number, and no row is converted.

## What later changes must keep

| If you change | Then |
|---|---|
| the ledger's rows or digest | Keep `Import` working. Nothing in `crates/format1/src/ledger` changes. |
| the format of the log or of snapshots | Nothing is needed, since the migration writes both through the store. |
| the bytes of a block or a batch, or a leaf | Old blocks stay in every history. `Block::open` must read them as before under rules version 1, and their leaves must not change. |
| the files of the history or of a backup | These still have the formats of 0.1.0, and a migration leaves them in place. Go on reading them, or convert them in `migrate/apply.rs`. |

[A script](../../crates/cli/tests/migrate/fixtures/make.py) makes the tests' clusters and backups, given the program of 0.1.0.

## Measurements

One run each on four cores of a machine whose load average was about 60, with 3 million accounts, 900 members and seven replicas that were killed at 20,000 transfers a second.

| | Time | Peak memory |
|---|--:|--:|
| Surveying all seven, making the plan and extending one history, with 239 blocks after the snapshot | 6.8 s | 705 MiB |
| Applying it to all seven | 4.4 s | 128 MiB |
| Auditing an old backup of 879,617 requests from its genesis, with the frozen rules (test profile) | 14.4 s | 1,271 MiB |
| The same with 0.1.0 (release profile) | 5.7 s | 1,044 MiB |

`migrate --dir` on three replicas was also killed, with `strace -e inject`, at each of its 251 renames, unlinks, links, positioned writes and syncs in turn.
Each time a second run finished, and the cluster then gave the right balance and a verified backup from block 1.

## What failed

- The file that keeps both releases from starting on a half-converted disk was first named like a segment of the log. The migration's own `Log::open` then refused it too.
  It is now named like a snapshot.
- A replica at first kept its own floor. After uneven retention it would then have answered `too old` for blocks that its peers held. Its floor is now lowered to the ledger's.
- Replacing the genesis broke two assumptions. A genesis above height 0 was taken to mean a restore, and the API read header 0 and a restore's boundary from that file.
  The first header is now kept in a small file beside it.
