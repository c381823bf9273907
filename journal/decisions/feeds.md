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

With [offers](offers.md) a feed is on a payment's path, and there may be 10,000 of them.

- The newest blocks stay in memory, with a list of places for each member that is followed. Each block is gone through once, and a page costs only its own entries.
- The window is 1,024 blocks or 128 MiB. While a feed has yet to read a block, it grows to 1 GiB, which we reckon at 2.5 s at a million operations a second.
- An event wakes only its own members' feeds, at once. Each feed that a round wakes puts off the next round by 50 µs, up to 40 ms.
- A list holds each event's position. The search that this replaced was half of the feed thread's samples.

**Catching up from the disk is no faster than it was.** A reader decodes every block that mentions its member, on half a core.
The first four readers of a block now scan it, and do not sort it by member, but that gained little. Reading 15 s of 60,000 transfers a second, one run each:

| A member with | Before | Now | Now, with references of 32 bytes |
|---|---|---|---|
| 3,700 entries | 0.50 s | 0.41 s | 0.86 s |
| 35,800 entries | 0.71 s | 0.73 s | 0.95 s |

That is one to two million transfers of the whole ledger a second. So **at a million operations a second, a feed that has fallen out of the window
may not catch up until the load falls.** The cure is a history in which one member's entries can be read without the others'.
