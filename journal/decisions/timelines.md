# Telling timelines apart

**Status:** current.

**Summary:** Each timeline has its own range of terms and lists its branch points, so every block and certificate shows whether it belongs.

**The problem.** Three reviews in a row found that a file of an abandoned timeline could pass for one of the present, and twice such a file replaced the whole
cluster's ledger. Each fix inferred a block's timeline from its term and height. But two recoveries could pick the same terms, and a timeline knew only of its parent.
The same inference locked out honest disks twice.

| Option | |
|---|---|
| A random id in each header | Exact for headers. But a block in a log has no header yet, and two logs could still hold different blocks under one `BlockId`, which all the code takes to name a log. It also changes receipts, and so both clients and every verifier. |
| Accept a snapshot only with a chain of headers up to a certificate of the present timeline | It needs no names. But during a recovery there is no such certificate, and that is when empty disks fetch. Retention and gaps break the chain, and the log and the history would need rules of their own. |
| Stamp each file with the timeline that wrote it | A lost disk and a survivor wrote theirs in the same timeline, so it needs the branch points anyway. |
| **Give each timeline its own terms, and a list of branch points** | Every block, header, vote and certificate already binds its term. Nothing that a member sees changes its form. |

**Chosen.** The terms are cut into ranges of 2^28, and `recover` draws one at random from the 2^26 above all that the disks know of. A `BlockId` therefore names one log among
all timelines. A timeline lists the last block that it inherits from each ancestor, as PostgreSQL's history files do. It *admits* a block of its own range, or one that ranks no higher
than the branch point of the block's range.

For a block with a certificate that is exact. The block is committed, so Raft puts it into every log of its timeline that ranks as high, and the kept log is such a log.
A snapshot is judged by its certificate's term, because a deposed leader's block may be final in one timeline and replaced in another.

| What | Is checked |
|---|---|
| The log, and what was cut off it | by its last block, at each start |
| A snapshot | at each start, and when a peer offers it |
| A segment of history, or a skip index | by its last block, whose term is in the index. So is that block's checksum, which ties the two files together for one more small read. An unsealed segment is read through anyway |
| A certificate | before it makes anything final |
| Blocks that fill a gap, and a backup's increments | by the chain of headers, as before |

A start checks all files before it changes any, and names the one that it refuses, so taking it out again is enough.

An honest disk always passes, by three rules:

- A replica enters a timeline only if that admits all that its disk holds, and not while it fetches a snapshot.
- It takes no block until the timeline is on disk. The history does not wait for the log, which was the sixth review's lockout.
- No term crosses into another timeline. An empty disk that changes sides forgets the terms, generations and certificates that it had heard. A restored cluster starts at term 0.

**Deleted.** `inherited_max`, the timeline's `id` and `parent`, the comparison of files with the log's certified blocks, the certifier's guess at which certificates were lost, and
the plan's pairwise comparison of disks.

**The price.** Terms have up to 19 digits after a recovery. There is room for a thousand recoveries at least, and a restore starts afresh. A timeline that held 268 million elections would certify
no more. Two recoveries that know nothing of each other draw the same range once in 67 million, which matters only if a file of one is put back into the other.
Of two such timelines, the one with the higher terms need not be the later, so `recover` asks the operator to check the times before any disk is set aside.

**Left as it is.**

- A file of history that is put back alone, and that *ends* among a deposed leader's blocks which only another timeline made final, ranks below the branch point and is taken. That replica would show those
  few blocks. They cannot spread or change a balance, since a peer checks the chain of headers or executes them against a certificate. That was wrong, and is fixed as [L11](../bugs/recovery/L11-history-put-back.md).
- A replica may have fetched a snapshot whose certificate is of a later term than any block that is left. If its log ends there, that is the branch point and it is admitted. If not, the snapshot is refused although it is
  sound. That needs a change of leader at the snapshot's very height, and the majority lost before one more block is pulled. Since fixed, as [H10](../bugs/recovery/H10-honest-disk-refused-after-recover.md).
