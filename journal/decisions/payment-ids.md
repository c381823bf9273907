# Payment ids

**Status:** partly replaced by [a million offers](a-million-offers.md), which changed what a spent budget does.

**Summary:** The ledger remembers a minute of ids in a queue, and a gateway searches Bloom filters and an index for the older ones. Execution checks that the two cover every height.

## The problem

One UETR that two processes sent was paid twice. At 500,000 ids a second, five days are 216 billion ids, so no replica can hold them, and the executor must not wait for a disk.

## The model

[The model](../../crates/modelcheck/tests/payment_ids.rs) has lagging and lying gateways, late copies of a batch, the floor, jumps of the date, a table that forgets at any time, and a recovery.
Its three promises hold in all 64,853,587 states of four blocks. CI checks the 2,773,721 of three. Leaving out any one of six rules breaks a promise. Two of them were not in the sketch:

- A creation time is compared with the date of the last forgotten block too. A full table may then forget early, and so needs no quota for each member.
- A gateway cannot tell a new id from one whose payment is past retention. So "unknown, and never unpaid" needs the sender's word, which is `since`. Without it such an id is paid again.

## The table

Each id needs two random lines of the index, one to enter and one to leave, and two row hashes of 11 ns. At 25 ns for a prefetched line, the roofline is about 75 ns.
[The patch](../../experiments/payment-id-tables.patch) ran once, with 30 million rows in blocks of 2,000, without the digest, on a machine with twice as many busy threads as cores. Compare only within the table.

| | ns an id | Longest block | Memory |
|---|---|---|---|
| A hash set and a queue | 691 | 1,693 ms | 2.0 GB |
| Rows of 24 bytes in a circular list, and 256 shards of 8-byte entries | 1,283 | 430 ms | 1.1 GB, by arithmetic |
| **The same, with a block's entries prefetched** | 544 | 351 ms | |

That is seven times the roofline. The shards are on small pages, which is the first thing to try. The longest block may be the scheduler's, or the moving of the rows when their array doubles: it was not traced.

A plain ring cannot grow in its middle, and one of fixed size takes a gigabyte on the smallest ledger. Appending while a hand sweeps never lets the hand wrap at a steady rate. Hence the list.

## The gateway's search

A random id needs bits in memory or a read of the disk, so bounded memory and no read cannot both last for ever. The filters have a budget, and beyond it searches get slower and stay right.
Forgetting old ids would have weakened the promise in silence, so ids reach back exactly as far as the history.

With 200 million ids in 12 filters, in the same run, adding an id took 110 ns and ruling one out 2.2 µs, with its hash. 0.34% of new ids matched a filter, and would go to the disk.
A gateway sees a seventh of the ids. Neither a spent budget nor the reloading of the filters was measured at the target's rate.

## In a block

The id wraps the operation, in 21 bytes, so links, holds and offers get it at no further cost. A field of `Request` would have made every plain transfer larger.
Only payments with an id are indexed by reference, for the same reason.
