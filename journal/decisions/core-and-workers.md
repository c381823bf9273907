# A pure core and four workers

**Status:** current.

**Summary:** A pure state machine and four workers with first-in, first-out queues, so that the simulator runs production's code.

**The problem.** The simulator has to run the code that production runs, or it proves nothing. Production needs
execution, fsync, history and snapshots on threads of their own, or the pipeline is not a pipeline.

**Options.**

1. *Async tasks over a simulated runtime* (turmoil). The real shell would be tested too, but execution and fsync are
   blocking work on plain threads, which such a runtime does not schedule, and the interleavings that matter here (a
   result that arrives after its block was replaced) would be the ones left out.
2. *One state machine that owns the ledger and the log.* Simplest, but ordering would wait for execution.
3. *A pure `Replica` and four workers, joined by first-in, first-out queues.* Each worker is a synchronous function
   from jobs to events. The server gives each a thread; the simulator calls them in any order it likes.

We took 3 without building the others. The only thing that the core assumes about a worker is that it takes its jobs in
order.

**Stale completions need no generation counter.** The design asked for one. But by Raft's log matching, a block's term
and height name the whole log up to it, so an execution result that bears the id of the block now standing at that
height is right, whenever it was computed. Writes are numbered, and each block remembers the write that holds its
header. A rollback just drops the blocks; nothing else has to be reset, so nothing can be forgotten.

**Ordering sees only bytes.** A batch is encoded once by the API thread that received it and decoded once on each
replica by the execution thread. The core's cost is therefore by block and by batch, never by transfer.

**A parcel is a barrier.** The design had batches, and separately barriers for reads and for rejoining. A gateway
already needs a name for what it sends, to know it again in a final block. That name is (replica, incarnation,
counter), which is exactly a barrier's. So there is one thing, the parcel, and a bare barrier is an empty one. Under
load, linearizable reads add nothing to the log.

**Raft is stopped, not taught, when the log changes by other means.** Pulling history, installing a snapshot and
raising a term for a roll call all change what Raft believes it owns. Feeding each to raft-rs as a forged message would
have meant three arguments about its internals. Instead the instance is dropped, the log is changed and synced, and a
new instance starts. To Raft that is a restart with nothing lost. The price is that a replica gives no vote while it
pulls, so it stops pulling as soon as nobody can supply it.

**Incarnations are adopted by challenge.** The design says that a message which names a replaced incarnation is dropped,
but random incarnations do not say which of two is the replaced one. Our first idea, a set of retired incarnations,
locks a replica out for ever if a late message of its previous life is the last to arrive. A peer now believes a new
incarnation only when that answers a challenge put after the previous one was believed. It costs one round trip at
start-up.
