# Snapshots that cost by what changed

**The problem.** With 100 million accounts a snapshot was 1.9 GB, however little had changed. So the schedule took one only every
8 million requests, and a restart had up to 54,000 blocks to replay: it served again after 14 s, against a target of 5. Runs with
snapshots also had a p99 of 171 to 191 ms, against 138 in a run without.

A restart in 5 s leaves about a second for replay, which is a million requests. So a ledger of any size needs a snapshot every 15 s at peak.

## What to write

`experiments/storage`, `deltas 100000000 3`: one interval of 2^20 transfers among 100 million accounts, drawn log-uniformly and scattered
over the table. Each way writes at full speed. One run on a busy machine, so trust the bytes more than the seconds.

| | Written, MB | s | |
|---|--:|--:|---|
| Everything | 1,583 | 6.8 | |
| Dirty chunks, copied on write under a manifest | 1,583 | 8.5 | every chunk of 16,384 rows is dirty |
| Dirty pages of a memory-mapped table | 2,585 | 12.2 | without the tree, and without any way to be whole after a crash |
| Changed rows, since the last snapshot | 14 | 0.11 | |
| **Changed rows, since the last but one** | 26 | 0.17 | |

Zipf's tail is long: a million transfers touch some 700,000 accounts, all over the table. Any unit larger than a row is therefore
dirty nearly everywhere, and only rows will do. A mapped table would also have started without loading, but it would have had
to verify lazily, and a replica would then vote on a state of which it had checked only a part.

## Keeping the deltas in bounds

The next three choices were made by arithmetic, and only the winners were built.

**Compaction.** Deltas on a base, with a new base now and then, still write 1.9 GB now and then, and no delta is saved meanwhile: so
that is the worst restart. One cumulative delta grows until it is such a base. Instead every snapshot
[rewrites the oldest chunks](../crates/node/src/snapshots/plan.rs), two rows for each that changed and at least 1/64 of all, and the
lowest layer falls out of use. It writes three times what changed, and the layers take 1.5 times the ledger's size. The floor of 1/64
bounds the open files, and is the one cost that still follows the ledger's size.

**Two chains.** A replica keeps two snapshots so that damage to one costs nothing. If each were a layer on the last, one bad sector in
a low layer would take both. So each is a layer on the last *but one*, and the two share no file. That is the ping-pong checkpoint of
main-memory databases, and it costs 26 MB in place of 14.

**A delta is a suffix.** A chunk is its rows, then any number of (offset, row). The store only concatenates, and a peer or a backup takes
the result as a chunk like any other, and checks it against the same root. Fetching from several peers, resuming, `backup`, `audit` and
`restore` did not change, though two replicas may now encode one chunk differently. A chunk is sent at no more than twice its size.

**What is still written whole.** The ledger knows what changed only since it was loaded. So the first two snapshots of a new cluster, and
the first after a restart or a fetch, are whole, and a restart during one replays a longer log. Those files stay until all their chunks have been
rewritten, so the disk may hold five times the ledger's size for a while. Damage in a low layer also lies unnoticed until it is read or
rewritten, which is up to 128 snapshots later, where it used to be two.

## What is checked when

Nothing is verified lazily. A thread reads a chunk with its deltas, decodes it, hashes every row into the tree and compares the root with
the manifest, which was compared with the header. The ledger exists only once every chunk has passed. Saving checks nothing but that a chunk whose
root changed has a delta, so the simulator loads both snapshots at every start: a replica would otherwise hide a bad one by falling back.

## What frequent snapshots would have broken

Both were found by reading, before they happened.

- **A backup** had two intervals to copy a snapshot in, which was four minutes and would have been 30 s. It now holds a lease, as a peer does.
- **Catching up** fetches a snapshot whenever it is 22 s of peak traffic behind. Fetching 2 GB takes longer than that, and there is now always a newer
  one, so it would have fetched for ever. The gap that a fetch leaves no longer counts, and the threshold grows with the ledger.

A third was found on separate machines. A fetch that traded up to a newer snapshot made room for it before it let go of the old one, so it held
three ledgers, and the kernel killed it at 28 GB. That had always been possible, and was now likely.

## Fresh pages

`experiments/storage`, `fresh`: the memory that a ledger of 3 million accounts first touches in a step from 60,000 to 1,000,000/s.

| MB | Undo records | Two checkpoints in turn | In all |
|---|--:|--:|--:|
| Before | 53 | 138 | 191 |
| A checkpoint keeps no rows of the chunks that it has written | 61 | 73 | 134 |

The rest is live data. Touching it in advance would cost every replica that memory at rest, and was not done. We did not measure the cores that this saves
in a cluster. Taking a checkpoint of 100 million accounts also cleared a bitmap of 12 MB, and had taken [6 and 43 ms](state-digest.md#wrong-guesses). Bitmaps are now made
a chunk at a time, and it takes 0.08 ms.
