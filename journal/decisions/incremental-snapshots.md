# Snapshots that cost by what changed

**Status:** current.

**Summary:** Changed rows are a layer on the last snapshot but one, and each snapshot rewrites the oldest chunks in proportion.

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
[rewrites the oldest chunks](../../crates/node/src/snapshots/plan.rs), two rows for each that changed and at least 1/64 of all, and the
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

Two were found by reading, before they happened.

- **A backup** had two intervals to copy a snapshot in, which was four minutes and would have been 30 s. It now holds a lease, as a peer does.
- **Catching up** fetches a snapshot whenever it is 22 s of peak traffic behind. Fetching 2 GB takes longer than that, and there is now always a newer
  one, so it would have fetched for ever. The gap that a fetch leaves no longer counts, and the threshold grows with the ledger.

A third was found on separate machines. A fetch that traded up to a newer snapshot made room for it before it let go of the old one, so it held
three ledgers, and the kernel killed it at 28 GB. That had always been possible, and was now likely.

## On separate machines

Seven 8-core VMs with the reference delays, [as before](../measurements/separate-machines.md), except that each site's load ran on its replica's VM. 60,000/s
from 10,000 members and 60,000 clients. *Before* is `5c9ee30`. *After* is this change on `main` as it stood a little later, before datagrams and before the
last change below. One run each, on the same VMs, with every transfer answered and none wrongly.

| p99 in ms, by site | 0 | 1 | 2 | 3, the leader | 4 | 5 | 6 | A snapshot |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| 3 million, after; 5 to 120 s | 134 | 121 | 132 | **160** | 123 | 125 | 144 | 37 MB every 16 s |
| 100 million, before; 30 to 165 s | 129 | 119 | 112 | **161** | 119 | 115 | 152 | 2 GB, once |
| 100 million, after; 80 to 210 s | 129 | 108 | 125 | 162 | **197** | 119 | 139 | 97 MB every 16 s, after two of 2 GB |

**The target of 5% is met at six sites, and missed at site 4.** Its VM lost up to four cores to its host for the 30 s in which it was slow, and the site
was like the others until then. The leader's site is otherwise the worst at either size, with a median of 71 ms; we did not find out why.

**Wrong guess.** We took the 171 to 191 ms for the cost of writing 2 GB. But the old build shows no such cost here, and neither do the new one's first two
snapshots, which are whole. The earlier runs were on busier hosts, and that is the likelier cause. What increments buy is the restart.

| A restart at peak serves again after, s | Boot | In all |
|---|---|---|
| Before, just after a snapshot, as the load ended; [14 s](../measurements/separate-machines.md#100-million-accounts) with the longest log | 8.1 | 8.7 |
| After, four replicas in turn, the quickest with a cold cache | 3.7, 3.7, 4.3, 5.6 | **5.4, 5.6, 6.8, 9.3** |
| After, five restarts in another run, four of them during or soon after a whole snapshot; 52,000/s | 4.7 to 8.5 | 6.8 to 11.8 |

**The target of 5 s is missed.** Loading takes 2.8 to 4.3 s and replay 0.4 to 1.3. Then the peers confirm the boot marker in half a second, and the replica
pulls and executes the blocks that it missed meanwhile. A genesis alone loads in 2.1 to 3.3 s, against 3.0 to 4.7 before. Either build takes 5 s or more, and once 13,
when the VM must first get its memory from the host. On the machine where we profiled it, a boot is about a sixth hashing, a sixth decoding, a sixth the index of accounts, and an eighth the kernel's
clearing of pages. Nothing is left that is large alone: the next step would be to replay while the tree is still being hashed.

An emptied replica, at about 52,000/s, fetched one snapshot from its peers' layers, pulled 13,901 blocks and served after 36 s, with at most 21.5 GiB.

## Fresh pages

`experiments/storage`, `fresh`: the memory that a ledger of 3 million accounts first touches in a step from 60,000 to 1,000,000/s.

| MB | Undo records | Two checkpoints in turn | In all |
|---|--:|--:|--:|
| Before | 53 | 138 | 191 |
| A checkpoint keeps no rows of the chunks that it has written | 61 | 73 | 134 |

The rest is live data. Touching it in advance would cost every replica that memory at rest, and was not done. We did not measure the cores that this saves
in a cluster. Taking a checkpoint of 100 million accounts also cleared a bitmap of 12 MB, and had taken [6 and 43 ms](state-digest.md#wrong-guesses). Bitmaps are now made
a chunk at a time, and it takes 0.08 ms.
