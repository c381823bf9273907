# Restarts that do not slow with age

**Status:** current.

**Summary:** Segments lie in volumes of a thousand, and a start reads one file of heads for each. The index of ids loads on all cores. A replica with 6.5 billion ids serves 3 to 4 s after a kill.

## The problem

A start opened every segment twice, at 0.35 ms each from a cold disk: 10 s at five days, and 12 minutes at a year. It also listed the directory a dozen times, and so did every snapshot.
It then loaded the filters and the pending ids on one thread, and indexed a full table of ids on one.

## Options for the segments

| Option | |
|---|---|
| Larger segments | A segment has at most 16,384 blocks, which is 65 s. So a year still has 480,000, unless the postings change their format. |
| A file of heads beside the same flat directory | No segment is opened, but each listing still goes through four million names. |
| Moving old segments into subdirectories | A reader that is on its way would take the move for damage. |
| **Creating them there, with a file of heads for each full directory** | Chosen. The serial says where a file lies, so nothing moves, and no other code knows of directories. |
| Loading a volume's heads only when a reader needs them | It alone would not grow at all. But every lookup would have to be ready to wait for the disk under the catalog's lock. |

- Release 0.3.0 would not find a volume, so the first comes after a block of rules 4. Older segments stay where they are until they expire, and are still opened one by one.
- The heads count only while their directory's date of change is the one that they name. So a file that is lost, put back or renamed has its volume opened as before.
- Heads must never cost a block. Where they overlap any other file, the check of lineage removes them first, so that nothing is dropped as a duplicate of a file that is not there.
- What is overwritten in place is now found by a reader or by the scrub, and no longer by the start. A file of another directory then stops the replica, and its next start checks that file's lineage.

## Numbers

One replica with `--aged-ids 6500000000` and 3 million accounts was killed at 120,000 operations a second, 24 s after its snapshot's height. These are single runs on an idle machine with no IFMA, with the page cache as the run left it.

| Cores | Loading the index and the snapshot, s | Replaying 2.8 million operations, s | Longest time with no answer, s |
|--:|--:|--:|--:|
| 32 | 1.2 | 1.8 | 3.2 |
| 6 | 1.7 | 1.8 | 3.7 |

That build also had the ledger's new, parallel index of its table of ids. Without it, a like start on 16 busy cores took 14.7 s, of which that index took about 8 and the replay 4.1.
The benchmark's pending entries come from the slices' files. A real start reads them from two hours' segments, which adds about 1.3 GB of reading (calculated) and has not been timed at that size.

`kestrel-lab history --transfers 2000000 --block 1 --segment-blocks 1 --dir /dev/shm` made a year's number of segments, in 2,171 volumes. Their heads take 265 MB.
They take 510 MiB of memory. Opening them took 12 to 75 s in six tries, on a machine with a load average of over 100, and two thirds of the processor time was the kernel's. That was not traced, and **a year's start is not shown to meet 5 s.**
On the same machine 250,000 segments, or six weeks, opened in 0.25 s. At that rate a year would take 2 s. So a start still grows with their number, by 1 µs for each in place of 350. A cold disk adds the reading of the heads.

That was traced later, with the same two million segments, of which only the heads were kept. Seven starts took 2.2 to 4.3 s at a load average of 60 to 220. The program's own time was 2.3 to 2.5 s, spread over decoding the heads and listing them.
The kernel's varied from 0.3 to 2.1 s, and was nearly all the first touch of fresh pages, which a virtual machine must get from its host. Nothing grows faster than the number of segments. The slow tries had followed the writing of four million files into memory, which is the likely cause of their page faults' cost.
Reserving the catalog at once and a short cut for the last skip index gained nothing that showed: 7.5, 3.7 and 2.9 s, alternately with 4.3, 3.7 and 2.8. [The patch](../../experiments/a-years-start.patch) has both, and the program that timed them.

## Wrong guesses

- That run also showed that planning a merge looked at every skip index, after each seal. At a year's size that took three quarters of the writer's time. It now goes through the runs of heights that a level spans.
- One start took a minute. Its synthetic index came from an earlier build, whose pending entries were not sorted, and the ordered table now asserts that they are.
