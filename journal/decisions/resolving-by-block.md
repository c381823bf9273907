# Resolving by block

**Status:** current.

**Summary:** Every lookup in the history is filed under the next page or block that it needs, and one read serves all that wait for it. A block that details have made large has a directory, so only its wanted pages are read.

## The problem

Every fault makes members send again, and a repeat cost a hundred times as much as a new payment. So [a stall became a collapse](../bugs/server/repeats-after-a-stall-take-minutes.md), with one thread busy for minutes. Each repeat decoded its whole block, once before its ordering and once after, and decoded a page of each table of ids on its way there.

A trial with caches of each block's ids ended the collapse with 256 MiB, and brought it back with 8 MiB. A cache only moves the threshold, so nothing here is one.

## The design

1. **Shared blocks.** A lookup is filed under the block that the index names. One read answers all members' lookups there, by a skim that decodes only their rows. The longer the backlog, the less each costs, so it cannot feed itself.
2. **Shared pages.** The same goes for each page of a table of ids, and for each bucket of one in memory. A search starts at the narrowest table that covers its heights.
3. **One search.** The search before the ordering has the first attempt in hand, so its answer goes with the batch. That is done only for a block of the batch's own timeline.
4. **Directories.** A block of over 64 KiB, with over 160 bytes for each row, gets a list of its rows and a checksum for each KiB. That lies among the index's pieces, and is found from the end of the file, so release 0.4.0 reads such an index as its own. A directory gives only positive answers. Otherwise the block is read whole.
5. **Turns.** Members choose the reads in turns of 256 KiB, and a member that had nothing waiting goes first. Turns go alternately to a member's oldest batches and to the one that has had the fewest.

Open lookups share 48 MiB, and waiting batches 96 MiB as before. A batch may always have 16 lookups open.

## What each change gains

One replica held 400,000 transfers in full batches. One member then sent 40,000 of their ids in no order, in batches of 256, within its credit. The figures are microseconds of the whole process's CPU time for each request, and in brackets the resolver's.
Each is one run, with the data in memory, on six cores of a machine with a load of about 60, and without link-time optimisation. Release 0.4.0 got 1,024 requests, and the runs with 2,000 bytes got 20,000.

| Details | Build | New | Repeat | Conflict | Recall | Return | Bytes read for a lone repeat |
|---|---|---|---|---|---|---|---|
| 300 | 0.4.0 | 13 | 1,826 (1,719) | 2,361 (2,256) | 908 (853) | 771 (728) | 385,000 |
| 300 | all changes | 7.1 | 23 (15) | 19 (12) | 11 (7) | 19 (14) | 29,000 |
| 300 | without shared pages | 6.7 | 42 (30) | 40 (29) | 30 (23) | 54 (44) | 27,000 |
| 300 | with two searches | 8.3 | 31 (21) | 30 (21) | 13 (9) | 20 (15) | 54,000 |
| 300 | without directories | 6.3 | 23 (14) | 23 (15) | 16 (11) | 20 (14) | 436,000 |
| 2,000 | all changes | 18 | 61 (31) | 45 (26) | 18 (14) | 28 (22) | 24,000 |
| 2,000 | without directories | 24 | 140 (111) | 149 (118) | 39 (32) | 57 (47) | 590,000 |
| none, of a million | all changes | 2.3 | 13 (10) | 14 (11) | 10 (5) | 32 (25) | 135,000 |

Shared blocks are the rest of the gain, from 1,800 to some 40. A lone repeat, sent after the last one's answer, takes 1.3 to 1.4 times the CPU time of a lone new payment, where it took 3.3 times.
Directories take the archive's thread from 0.8 to 1.2 µs for a new payment with 300 bytes, and from 2.4 to 3.3 with 2,000.

## The least that it could cost

A repeat is parsed and ordered as a new payment is, which leaves one new payment's time for the lookup if the aim is twice. A scattered one needs a system call, 1.4 KB copied and hashed, its request decoded and compared, and a share of some four pages of tables. We estimate that at 3 µs on an idle core.

**The aim is met for lone requests and for recalls with details, and missed for scattered batches of repeats,** which cost 3 times an unsigned new payment, and 6 times one without details. The profile of the resolver is flat:

| Share | Where |
|---|---|
| 20% | filing and planning, mostly misses of the cache |
| 15% | the kernel's reads, and zeroing new memory |
| 9% | decoding pages of tables |
| 8% | comparing with the first attempt |
| 4% | walking directories |

A real gateway also checks signatures and executes six other gateways' payments, so its resolver is a smaller part of it.

## What failed, and wrong guesses

- **Pages of 8 KiB.** A scattered repeat then read 5 to 7 KB, and hashing led the profile. Pages of one BLAKE3 chunk are hashed side by side wherever they lie, and it now reads under 3 KB. The CPU time hardly fell, so the bytes were not the main cost.
- **A read for each page.** A dense backlog then made 3,400 reads for 12,288 repeats. Close pages are now read together.
- **The oldest first among batches with as few turns.** A new repeat then waited for each of its member's batches to have one.
- **Charging a turn only for bytes.** One payment's notices [made a shared read take seconds](../bugs/server/notices-multiply-a-shared-read.md).
- **A directory for every block** would add a tenth to a history without details. Those blocks are still read whole, and so are those that 0.4.0 has indexed, and those of a link that is returned or recalled.
- **Finding a directory through the table of runs,** under a client that nobody has, was not built. Every client and number can be a real one.
