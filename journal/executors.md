# Which executor

**The problem.** Replicas must execute a block in parallel with the result of taking it in order, and never be slower
than one thread on hot accounts. A transfer is a few dozen instructions. Hashing what it changed costs several times that,
and so does waiting for memory.

**The contestants.** They share decoding, deduplication, undo and hashing, and give the same headers: property tests hold
each, on 1, 2, 3 and 8 threads, to the naive model in `crates/model`.

- *Sequential*: everything on one thread, prefetching and hashing many nodes at once. The same code as the default.
- *Optimistic* (`experiments/executors`): multi-version execution with commutative deltas and validated bounds, in the
  manner of Block-STM. It runs in rounds rather than through a shared scheduler, and after four finishes in order.
- *Scheduler* (likewise): proves in parallel which accounts and caps cannot go short in this block, and takes only the
  requests that touch the others in order.
- **The default** (`crates/ledger/src/stages.rs`): one thread decides and changes balances, in order, and does nothing
  else. Other threads decode the coming blocks and look up their accounts, and sort and hash what the past ones changed.

RESULTS

## How the default got there

Zipf with 5% to the fee account, 8 threads, gain over one thread, on the quiet machine. Single runs, whose gains vary by
about 0.3 at 5,000 and 0.5 at 50,000.

| Step | 5,000 | 50,000 |
|---|---|---|
| Three stages in lockstep; lookups, sorting and each level of the tree shared out | 1.7 | 1.7 |
| The applying thread shares nothing out; threads meet once a block, not once a level | 2.4 | 2.4 |
| Sorting and encoding leaves move off the applying thread | 2.3 | 2.4 |
| No lockstep: applying runs ahead of hashing | 2.5 | 3.3, 3.8 |
| Three pieces a thread, from one queue | 2.5, 2.8 | 2.7, 3.0 |
| All waiting blocks go into the trees together | above | above |

**Wrong guesses.**

- We expected about 370 ns a transfer on one thread, from the trials. It is about twice that. The trials had no decoding,
  deduplication, positions, blinds, undo records or root of requests, and on these virtual machines a profile shows the
  prefetch instructions themselves stalling, which we take to be address translation.
- Cutting each level of the tree evenly looked ideal, since no skew can unbalance it. But it made threads meet ten times a
  block, and a fifth of the profile was the kernel putting them to sleep and waking them.
- Shortening the applying thread's work by a sixth gained nothing, because in lockstep it was waiting for the hashing. Timing
  each stage showed this; we should have done that first.
- Keeping the allocator from returning memory to the system made no difference that we could see.

**When threads are woken.** Sharing a lone block of 2,000 among three threads gained 3 to 20% and cost 27 to 100% more CPU.
So a thread is woken for each 20 KiB of blocks that wait, and none for blocks under 12 KiB. At 60,000 transfers a second
execution stays on one thread; the others join in when blocks grow or a backlog forms, and sleep otherwise.
