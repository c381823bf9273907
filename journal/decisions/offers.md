# Offers that the payee accepts

**Status:** current.

**Summary:** The offer's row is all that makes an answer count. A repeated answer is resolved from the history.

**The problem.** Half a million offers and as many acceptances a second, each with exactly one end, and no memory that grows with the history.

| Question | Choice | The other way |
|---|---|---|
| What stops a second answer? | The first removes the row. The gateway finds the end in the index of payment ids. | An id for each answer: 21 more bytes, and twice the rows in the table of ids. |
| An acceptance that cannot be paid | It ends the offer, as `cancelled`. | Left open, a late copy could settle after its sender was told that it had not. |
| Expiry | Offers of one block and one deadline form a linked list, and only the lists are in a tree. | A tree node for each offer. Lifetimes that all differ still cost that. |
| The bound | 2^20 open for each member, and 1,024 each once 2^23 are open in all. | With one common limit, a member could shut the others out. |

**Sizes.** An offer with a reference of 32 bytes takes 71 bytes of a block, and its acceptance 20. An open offer takes about 150 bytes of memory.
The history took 88 bytes for each operation, against 60 for a plain transfer with the same reference.

**Measured** with `kestrel-lab bench --offers --reference-bytes 32`, with everything on four cores of a machine whose load was 30 to 60.
Each run saturated those cores, so they show that the answers are right, and nothing of the latency.

| Replicas | Offered a second | Operations | Wrong | Carried a second | Cores of a replica |
|---|---|---|---|---|---|
| 7 | 10,000 | 79,769 | 0 | 9,400 | 0.49 |
| 1 | 100,000 | 598,424 | 0 | 80,000 | 1.95 |
| 1, plain transfers | 100,000 | 500,000 | 0 | 98,000 | 1.54 |

Most of the cost is for each message, since a page or a batch then holds one or two operations.

**Still to do.** Decoding an offer allocates twice, for its id and its reference. [A million offers](a-million-offers.md) has the later work, and the limits of a reader that falls behind.

**Funding.** A withdrawal, and an overdraft that is cut while drawn, leave balances and positions that the supply no longer bounds.
So each currency counts what was retired, and all that was ever issued stays below 2^63.

**Not built:** returns, and a transfer that states its currency. A return needs the sum of the earlier ones, which only the history has.
