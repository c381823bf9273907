# Serving 900 feeds and 20,000 reads a second

**Status:** current.

**Summary:** Readers pull pages by cursor, on one coarse tick.

**The problem.** Blocks become final 500 times a second, and a busy member is in every one. A slow reader must hold up
nobody, and a revoked key must see nothing that follows its revocation.

**Pull, not push.** A feed is only a cursor, and reads a page of the history when its transport has room for one. Pushing
each block into a queue for each reader would need a bound, a second path for those who pass it, and a seam between the two
paths where gaps and repeats would hide. We did not build that.

One task ticks for all streams. On each tick it checks every stream's key in one look at the state, and only then clears
the height that feeds may read up to.

**Measured** with `kestrel-lab bench --accounts 300000 --seconds 16` at 60,000/s: cores a replica in the threads that serve
clients, one run each. The machine was shared and heavily loaded, so read the differences as rough, and the waits not at all.

| | Load on 32 cores | Cores | Median lag of an entry |
|---|---|---|---|
| No feeds | 57, 70 | 0.19, 0.28 | |
| 900 feeds, a tick of 1 ms, each page on a pooled thread | 96 | 0.65 | 108 ms |
| A tick of 100 ms, each page on a pooled thread | 64 | 0.55 | 142 ms |
| **A tick of 100 ms, all live pages in rounds on one thread** | 88 | **0.40** | 155 ms |

**Our wrong guess** was that the coarse tick would be enough, and that what remained would be decoding blocks. The profile
showed 40% in thread switches and about 4% in the history: each page woke a pooled thread, which woke a client thread. Now
one thread takes all the reads that are queued, does them, and answers them together; it uses 0.05 of a core. A feed that
is more than 512 blocks behind may wait for the disk, so it still goes to the pool. `LIVE_BLOCKS_MAX = 0` gives the old way.
A second run of the old way, at a load of 117, stalled the whole cluster for seconds and is left out.

**Balance reads** at a token go straight to the execution worker, which owns the state, without passing the replica's thread.
With 20,000 a second over seven replicas the client threads took 0.49 and 0.55 of a core, so a read costs them 75 to
125 µs on this loaded machine. A third of the samples are thread switches again, and the execution worker took about 0.04
of a core more. Letting client threads read the final state themselves would save most of that. We left it: one owner of
the state is what keeps a speculative balance out of reach.

## Live feeds

With [offers](offers.md) a feed is on a payment's path, and there may be 10,000 of them. The first design kept decoded blocks in memory, with a list of
places for each followed member, and woke all feeds that had events in rounds. [A million offers and acceptances a second](a-million-offers.md) says why it was replaced.
