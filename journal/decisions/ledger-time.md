# Ledger time

**Status:** replaced by [elapsed time](elapsed-time.md).

**Summary:** Bounds on the true time, held over on the monotonic clock.

**The problem.** A block's time was the leader's clock, kept within a second of the time that four clocks had reached. With three
replicas down and one of the other four an hour behind, that was the slow clock's time. Ledger time froze, and jumped when a fifth
replica returned, so a hold of 30 s was gone after 0.9 s. The genesis also took the time of the machine that ran `init`, so one that was
an hour ahead froze ledger time for an hour. An audit reproduced both on real processes.

**Why no single number will do.** A hold is early whenever ledger time lags more when the hold is made than when it expires. Ledger time that
never catches up would be safe, but it falls further behind at every election and every blackout.

| Option | Early by | Late by | Cost |
|---|---|---|---|
| The median of the clocks that are heard | any amount, with three of four wrong | the same | it gives up the promise that a minority cannot carry time ahead |
| Count only monotonic time, in a second counter beside the calendar time | never | every blackout in full, and a message's delay for each election | a new field in the header and the state; expiry is no longer a date |
| Slew towards the wall clocks, as NTP does | the step after a blackout | the same | a new leader must continue its predecessor's clock, so clocks need terms |
| A fixed margin in the rules | any amount, once the clocks disagree by more | the margin | a constant in every rules version |
| **Bounds on the true time, as in TrueTime** | **never** | **the bounds' width** | 8 bytes in a block |

These were weighed by argument; only the last was built. [`ledger_time.rs`](../../crates/replica/src/ledger_time.rs) keeps an interval that contains the true time.
A block carries two times. Its own is the leader's clock, but never more than 250 ms after the interval's start. Its holds count from 250 ms
after the interval's end. Whatever the width, no block can then reach a hold's end before the lifetime has passed.

**Keeping the interval narrow.** Four clocks of which one disagrees give an interval an hour wide. That is safe and useless. So a replica carries the last
narrow interval forward on its monotonic clock, widening it by 200 parts in a million, and sends it in its heartbeats, so that it outlives a restart.
We did not store it on disk: after a blackout nothing measures the time that has passed.

**Why a block's time is not simply the interval's start.** That needs no margin of 250 ms, but every statement would show times 100 to 180 ms
too early on a healthy cluster.

**The price.** A hold lasts about 0.4 s longer than it asked for, and one of 1 ms no longer expires in the next block.

**What surprised us.** The few bytes more in each block broke a test of flow control: bystanders of a flood waited 522 ms against a limit of 350. The throttle measured
execution in bytes of whole blocks, and a small block is mostly framing, so a slow executor looked fast until the flood had begun. Over twelve
moments for the flood's start, the worst wait was 359 to 496 ms with one byte more in each block. Counting only parcels, it is 248 to 320.
