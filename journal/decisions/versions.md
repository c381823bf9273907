# Versions of the rules

**Status:** partly replaced by [migration](migration.md).

**Summary:** Named in each header, attested by the leader, activated through the log, and pinned by golden files.

**The problem.** Commit `cd41971` made a block release at most 256 expired holds of a member. Nothing said that this changed results.
On the disks of a cluster that had once let 257 expire together, the new program called all seven replicas diverged, and the good backup
unsound. `Block::open` also dropped an operation that it did not know, with the rest of its parcel, and told nobody; the gateway
would then have answered those batches with other members' outcomes. [The document](../../docs/versions.md) says what was built.

## Where the version lives

| Option | |
|---|---|
| A row of the state | An old release must decode a new snapshot to learn that it cannot. It also needs a table, undo and a leaf. |
| A table of heights in the settings, as in Ethereum's forks | Not agreed through the log: one wrong file forks a replica. |
| One field of the header | It must mean either this block's rules, which a receipt needs, or the next block's, which execution needs. |
| **Two fields of the header**, like Tendermint's two hashes of validators | 2 bytes a block. Rollback, snapshots, backups and `restore` carry it with no further code. |

## Who attests that the replicas are ready

| Option | |
|---|---|
| The CLI or the gateway checks, then submits | A caller of gRPC can skip the first, and a retry at another gateway is judged afresh. The log would not show why. |
| Each replica writes its version into the log when it starts, as Kafka's brokers register | The record outlives the fact: a replica that is down, being rolled back, still counts as ready. It needs a table too. |
| **The leader writes what the heartbeats say into the block**, as it does the time | The verdict is a function of the block, and a refusal has a receipt. A replica that is down is a blank. |

No choice can stop an operator from rolling a replica back just after it was heard. So the check prevents the usual mistake, and safety
rests on the other half: a replica that meets newer rules stops. A dead machine must not block an upgrade for ever, so the command can
leave replicas out. It names them, where a `--force` would also leave out one that happened to be down at that moment.

The first form put an empty list into every block. That one byte took the scenario of a slow majority from under 350 ms to 451, because
the throttle [counted framing as work](../bugs/early.md#round-two). The list is now written only while some replica is ahead.

## Stopping at a block that is not final

It would be more exact to stop only once the activation is final. But a block can become final through a descendant, which an old replica
cannot execute, so it would wait for ever without saying why. Stopping at once costs one thing: an old replica that holds an activation
which was never committed must be upgraded all the same. The guide therefore ends rolling back at the moment that the command is sent.
That was wrong, and a replica now [stops only at a final activation](verdicts.md#activations).

## A batch that cannot be read

Stopping would let one bad batch stop all seven. Giving each batch a length would let the later ones be read, for a byte on every batch
for ever. Instead the body says where each parcel ended, and the gateway, which still holds the batches, answers the unread one and forwards the
rest again. A known operation of later rules counts as malformed, so that old and new releases stop reading at the same byte.
The answer is retryable: a final "invalid" from a gateway that has not yet seen the activation could lead a member to pay again under another number.

## Testing with only one version

The build holds *trial rules*, which differ in one verdict, and a replica runs them only if configured to. That gives the simulator and
the tests two versions for good. It cannot show how an old *program* treats an unknown variant, so that was run once with two real builds
([`experiments/two-releases`](../../experiments/two-releases)): seven replicas, 169,150 payments, a new operation sent before its time through an old, a new and a
faulty gateway, a rollback, an activation without one replica, and a rollback too late. Nobody diverged, the balances matched the
answers, and the old `audit` asked for an upgrade.

A quarter of the simulator's seeds now upgrade during the storm. Of seeds 0 to 399, these many failed with each guard taken out:

| Guard | Seeds |
|---|--:|
| execution stops at newer rules | 17 |
| so does a fetch of a snapshot | 4 |
| so does a boot | 5 |
| a replica that is down blocks the activation | 7 |
| answers stop where the parcel was read to | 27 |
| the batches behind an unread one are forwarded again | 1 |

## How much the golden files catch

We expected 3,000 random requests that show every refusal to be enough. They **missed the very change of `cd41971`** when it was planted:
showing each verdict once says nothing of work that has no verdict, such as expiry. They also missed the order in which holds expire, and two guards.
A scripted opening now shows those. Of 36 changes planted one at a time (each `require` in the rules skipped; expiry unbounded, unsorted, and a
microsecond late), 35 are caught. The other is `ledger_full`, which needs 2^30 rows. A change that only input outside the files would show
still passes, so new rules should bring their bounds to that opening.

The files are pinned for each release and not for each rules version, because wire and disk formats change with releases. That also makes an old set
unreachable by the command that writes them, which knows only the version in `Cargo.toml`. Two things are not pinned: the inner
messages of the snapshot and archive workers, and the order of variants that carry nothing.
