# The speed of reads

**Status:** current. The target for observers is not shown.

**Summary:** Feeds, statements and searches skim a stored block, and decode only their own requests. A block's receipts share one tree, and a Python logbook sends up to sixteen batches after one check.

## The problem

A feed that resumed from the disk passed about two million of the ledger's operations a second, which at the national target is twice real time. Offers could expire before it caught up. Most other reads had never been timed on a busy history.

`docs/figures/reads` now times them all. Unless it says otherwise, each figure here is from a test build on four shared cores of a machine with a load of 50 to 120 on 32 cores, and runs differ by up to a factor of two.
The history had 1.2 million offers and acceptances with references, in blocks of 1,000. The large member sends a tenth of them, and the small one a seventh of a percent.

## Where each read stands

This is one run after the changes. The caller is one Python thread, so its JSON and its objects bind the large pages.

| The large member | gRPC | HTTP | Python | Command line | The replica's CPU, by gRPC |
|---|--:|--:|--:|--:|--:|
| Its feed, items a second | 239,000 | 57,000 | 43,000 | | 2.3 µs an item |
| Its events alone | 312,000 | 79,000 | 49,000 | | 1.5 µs |
| Its busiest account's statement, entries a second | 69,000 | 50,000 | 29,000 | CSV 33,000, camt.053 20,000 | 10 µs |
| A balance, ms | 0.8 | 0.5 | 1.4 | 20 | 0.4 ms |
| A receipt from a block that is not cached | 2.7 | 2.3 | 4.8 | 23 | 1.8 ms |
| A payment by its id | 2.1 | 2.1 | 3.4 | 28 | 1.3 ms |
| By its reference | 2.1 | 1.4 | 4.6 | 28 | 1.3 ms |
| A list of 1,000 accounts | 2.0 | 4.6 | 9.8 | 29 | 1.0 ms |
| Its statement of a closed day | 1.5 | 0.7 | 1.6 | 27 | 0.8 ms |
| The operator's trial balance of 901 positions | 3.5 | 11 | 16 | 38 | 1.6 ms |

A single call costs mostly the waking of threads, and a command its start and its handshakes. Three things were far from their limits: sweeps of the history, receipts of one large block, and the logbook over a long distance.

## Sweeping the history

A block must be read and its checksum verified, which takes about 20 ns for an operation of 70 bytes. Walking it needs some 15 more. A member may use half a core, so the roofline is about 14 million operations a second.
It took 280 to 400 ns, nearly all of it in decoding and freeing other members' requests.

| Option | |
|---|---|
| Pointers to each member's requests in the index | They would make a sweep independent of the others' traffic. But the history's writer is near its limit, and each piece would need a checksum. Not built. |
| A larger share of a core for a feed that is behind | It helps one member, and nothing when a gateway's members fall behind together. Not built. |
| A longer window in memory | It takes 100 MB for each second at the target. Not built. |
| **Skim the block, and decode an excerpt** | Chosen. No format changes, and the writer does no more. |

The skimmer reads transfers, offers and acceptances in place, and gives anything else to the decoder. An excerpt is a small block of its own, so the code that decides what a member may see is the same as for a whole one.
A block with a close or a malformed batch is decoded whole. So is one that has been skimmed four times, and it is then cached for all.

| Millions of the ledger's operations a second; the replica's ns for each | Before | After |
|---|--:|--:|
| The small member's events | 1.7 to 2.6; 230 to 340 | 5.4 and 8.7; 120 and 78 |
| Its whole feed | 1.5 to 1.9; 300 to 410 | 5.8 and 8.9; 113 and 80 |
| The same, among plain transfers | 2.2; 270 | 6.1; 96 |
| The statement of an account that is in every block | 1.3 to 1.8; 310 to 440 | 5.4 and 7.1; 124 and 102 |
| The large member's whole feed | 0.4 to 0.6 | 1.0 |

**What binds now** is the walk itself, in which each number's length decides where the next begins, and then the checksum and the copy from the kernel. For the large member it is its own items:
its events pass 2.2 to 2.8 million operations a second, and its whole feed only one million. So at the target such a member must follow only its events.
A day's statement of an account that is in every block still walks the whole day, which at 60,000 a second takes a quarter of an hour by arithmetic. Many feeds that are behind at once, and a cold disk, were not timed.

## Receipts

Each receipt hashed its whole block, so those of a large file took time that grew with its square. A cached block now keeps its tree.
With blocks of 1,000, a further receipt took the replica 0.9 to 1.5 ms, and takes 0.5 to 0.9, where a balance takes 0.4. Larger blocks were not timed.

## Python

`docs/figures/logbook --signed --wan` gave 4,800 crash-safe payments a second, against a target of 10,000. The earlier figure of 10,556 had no delay between the sites. Each batch of 1,024 waited for a linearizable check and then for its answers.
A check now covers a round of up to sixteen batches, and the same command gives **16,100 a second**, at 49 µs of the caller's CPU each. The first run had three replicas and 30,000 payments, and the second seven and 100,000. Python's own time binds now.

A round shares one deadline, so it starts with one batch and doubles only while it takes under two seconds. Its batches are signed outside the driver's lock, since sixteen would hide the gateway's keep-alives.
One payment at a time is still two round trips, or 8 a second.

Python's feed now takes events in columns. They need 68 bytes in place of 111, and spare the replica its strings.

## Readers on observers

The target is that 10,000 feeds and 500,000 reads a second move the voters' p99 by under 2 ms. On one machine the readers would take the voters' cores, so `kestrel-lab bench --reader-cores` keeps some for the observers and for the clients that read.

**The target has not been timed.** Three runs with 10,000 members on a quiet machine were stopped after 65 s, with no result. They had four load processes, which by arithmetic need about 47 s to connect. The largest run that ended had 2,600 members and feeds, on starved cores.

One machine cannot show it in any case. 10,000 reads a second cost three observers 0.9 of a core, and their clients 0.8. Each read is a gRPC call of its own, and goes to the execution worker and back. At that price, 500,000 need
45 cores of observers and 40 of clients. A call that reads many accounts would avoid most of that, and was not built.

## Positions

A close holds at most 100,000 positions, and that was enforced only after the first close. Positions are never removed, so a ledger could lose the ability to close without any error. The genesis and every later account or cap are now checked.
A test closes a day with 10,000 members in ten currencies.

## Wrong guesses

- A skim was expected to cost a sixth of a decode. It costs between a third and a quarter.
- Columns were expected to make Python's events three times cheaper. They take 4.4 to 6.2 µs against 4.6 to 6.8, since making the objects is most of it.
- The first excerpt looked an offer's currency up by its index in the excerpt. The history's own tests have no offers, and passed. The comparison with whole blocks on the model's traffic failed at its fourteenth block.
