# Closing a business day

**Status:** current.

**Summary:** A payment changes one cache line for each member, and a close copies those totals into its block. The history keeps the days, and the state only how the next one opens.

**The problem.** Nothing ended a day, and a net debit counted from genesis. The ledger also had no total of a member's balances, so a member could withdraw its overdraft through a
second account ([review](../reviews/review-of-ids-and-offers.md)). The target was a close that moves the p99 by under 5 ms with 3 million accounts, and transfers that are no slower.

**The roofline.** Reading 250 million accounts moves 16 GB, which takes seconds. Reading 10,000 members' rows and hashing each twice moves about 5 MB, which should take a millisecond or two.

## The totals

| Option | Cost to a payment | |
|---|---|---|
| Sum the accounts at the close | none | Seconds for each close, and a withdrawal needs the total at once. Not built. |
| Put the balance, both counts and both sums into the position | a second cache line, and a second block of BLAKE3, for each member in a block | With 10,000 members a block changes nearly as many positions as accounts. Not built. |
| **A position of 64 bytes, and a book that no payment touches** | two additions in a line that is already being written | Chosen. |

The balance and the sum received follow from the net debit and the book. The count and the sum of payments sent share one wrapping 128-bit word, 40 bits and 88.
Two members can pass 64 bits in a day by paying to and fro, so the API gives sums as decimal digits. Passing 88 bits takes 2^25 payments of nearly 2^63 each, and would wrap only those two sums.

With and without the counters, the best of 400 blocks took a median of 376 and 379 ns for each transfer, over nine rounds each. That was one thread of a busy machine, with 10,000 members,
and the rounds ranged from 322 to 474 ns. So it excludes only a large cost.

A withdrawal is bounded by the member's total less what it has reserved for others. A hold between its own accounts cannot change that total, and does not count.

## The close

- **It takes effect at the end of its block.** At its own place it would split a block, and statements by height would not agree with it.
- **The operator names the date, and dates only rise.** That is all that keeps a repeat from closing two days. A mistyped year would bar every later close, so a date must have begun somewhere.
- **The result is one more leaf of the block.** One event for each member would have given receipts and a notice in the feed. But an event has a fixed size, which every offer pays for. So a member has no proof of its statement yet.
- **No table of days.** A replica finds a date in the history's index. The archive has no index, so it takes the last close from a snapshot's globals, and follows each day to the one before.
- **At most 100,000 positions.** The first version had no bound. A block beyond 16 MiB could then have stopped backups and the archive for good. More would need a close that spans blocks.

A settlement names the last close, and a position has one for each. A payment id would not stop two operators who each choose their own. The price is that a late settlement or an instalment counts against the next day.

On a quiet 32-core AMD EPYC, by `kestrel-lab bench --seconds 10 --close 2,4,6,8` with 3 million accounts. Each close is followed by a read of the whole trial balance.

| Worst site's p99 in ms | The half second after each close | The rest of that run | A run with no close |
|---|---|---|---|
| 60,000 a second, 900 members | 125.0, 125.4, 125.3 | 125.3, 125.3, 125.8 | 131.1, 124.9, 125.7 |
| 60,000 a second, 10,000 members | 125.8 | 126.4 | |
| 1,000,000 a second, three closes in 8 s | 152.3 | 155.7 | |

`cargo run --release --example close` executes and hashes the close of 10,000 active members in 2.5 to 3.6 ms on one thread. That is under one block interval, once a day, and was not tuned.

## Listings

| | How | One step on the execution thread, by the same example |
|---|---|---|
| Members | by slot | 0.2 to 0.3 ms for 256 |
| Accounts | each member's slots as LEB128 differences, one to three bytes each. Plain slots would take 1 GB, and the row has no room for a link | 0.02 ms for 300 |
| Holds | the index that expires them | not measured |
| Offers | a scan of the whole table for each page, since an index would slow every offer | 0.12 ms for 8,192 rows, with their accounts in the cache |

Offers move between the steps of a scan, but only from the last slot to a lower one. A scan downwards therefore misses none. The slot would have been the simplest cursor, but it repeats offers and shows how many
others have, so the server finishes the scan itself. With millions of open offers a page then takes seconds of its member's budget for reads.
