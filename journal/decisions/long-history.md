# A long history: skip indexes, and backups as increments

**Status:** current. A start [no longer opens every file](restarts-at-any-age.md).

**Summary:** A tree of skip indexes over the segments, named by height. A backup is an increment by starting where the last one ended.

**The problem.** [The history](history.md) read one bucket of every segment that a lookup passed. Among 500 million transfers and from
a cold cache, the oldest request's status took 198 ms at the 99th percentile, nine times the figure at 50 million. A year at 15,000/s is
a thousand times more again.

**Options.** Only the last was built, so the costs of the others are by arithmetic.

| | Why not |
|---|---|
| A filter for each segment, in memory | Still a step for each of a year's 780,000 segments, and 200 GB of filters |
| An LSM tree over all postings | Rewrites every posting at each level, and retention has to rewrite it again. [Libraries cost fifty times too much](history.md) |
| Each block points to the account's previous block | Needs the last height of every account in the ledger's state, and reads a statement backwards |
| **A tree of skip indexes** | Chosen |

A skip index spans eight adjacent segments, or eight skip indexes of the level below, and says for each account, member and run of numbers
which of the eight to ask. Its rows shrink as they go up: a client's consecutive numbers become one row, and so do all mentions of an account.
A lookup reads up to seven tables at the top of each level and one on each level on its way down, which for a year is some 30 in all.

Three things keep it simple.

- **Children are named by height, not by file.** So a skip index is a fact about the log. Repair, gaps and retention cannot make it false, lookups
  are right with any set of them, and one that is damaged is dropped and merged again.
- **Segments and skip indexes have the same two sorted tables**, of runs and of postings, so one B+ tree and one merge serve every level.
  That is why postings are now sorted and no longer salted by segment.
- **Another key is one more variant of `Key`.** A payment's reference would be hashed into the postings like an account. Unique keys do not
  shrink on the way up, so each level would cost about 6 bytes for each, and the hash would need a secret, because members choose references.

A page of a statement has a cost of its own: an idle account's hundred entries lie in a hundred segments. A page now also ends after 16
segments, and asks the disk for a segment's blocks together. That took a page of 1,000 entries from 107 ms to 30 on a busy machine.

**What it comes to.** `kestrel-lab history --transfers N --samples 200` on a quiet 32-core machine, 120 transfers a block. It calls the store
as the API does, without the network. The operating system drops the files' pages before each question; the host of the virtual disk may not have.
Each cell is a p99 in ms. There was one run at 500 million and two at 50, of which this is the worse.

| | Before: 50 million | 500 million | After: 50 million | 500 million |
|---|---|---|---|---|
| A member's first request: its status | 27 | 198 | 4.1 | 2.8 |
| Its receipt | 0.8 | 0.7 | 1.2 | 0.6 |
| The first page of a statement, of up to 100 entries | 43 | 205 | 17 | 16 |
| **All three** | 65 | 385 | **20** | **18** |
| A page of up to 1,000 | 149 | 290 | 37 | 24 |
| Bytes a transfer | 54.7 | 55.3 | 51.0 | 52.3 |

The better run at 50 million took 16 ms for all three, so the ratio is at most 1.15, against a target of 2.

**The price** is the sorting and merging. In `kestrel-lab history`, where every batch holds one transfer and the writer's caches are warm, appending went
from 280 and 287 ns a transfer to 396 and 423, and with 2,000 a block from 179 and 216 to 300 and 267. In running replicas it went the other way: the archive
thread took 327 ns a transfer in place of 367 at 60,000/s, and 175 in place of 248 at 300,000/s (one run each, on a busy machine). We think
that is because real batches are longer, and because that thread wakes with cold caches, which hurt the old scattered pushes most.

One lookup alone takes 10 µs in place of 2, because it reads its piece from the file and no cache of decoded blocks is kept.

**Wrong guesses.**

- We kept the 1,024 buckets and sorted each at the seal, expecting that to add 25 ns a transfer. Appending took half as long again, and
  most of that was not the sort but cache misses in pushing postings, now twice as wide, onto the buckets. They are now appended in a row and partitioned 4,096 at a time.
- That left feeds scanning the postings that are in no chunk yet, and 900 of them took 0.26 cores in place of 0.06. A scan that vectorises brought it to 0.08.
- We meant to clip a segment that lies partly under an older skip index. Two tables could then list overlapping runs, and a lookup could miss
  a request. Such a segment, which only a repair can make, now has no parent and costs one more table.

**Backups.** An increment is an ordinary backup whose blocks begin where the last one ended, or at its own snapshot if that is earlier. So the
format did not change, each increment can be restored alone, and what joins two is only that the later chain of headers must pass through the earlier one's
last. We did not append to one directory, because old increments should be able to go to storage that is written once.

**What binds next.** A replica opens every file when it starts: 0.12 s for 500 million transfers with a warm cache, so two minutes for a year, and more from a cold disk.
Each increment copies a whole snapshot. Replicas do not know what has been backed up, so retention can outrun the backups; the next one then fails and says so.
