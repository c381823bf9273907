# Execution and its roofline

**Status:** partly replaced by [executing the national load](lean-execution.md), which changed the prefetching and brought a direct decoder back.

**Summary:** With the trees gone, execution waits mostly for memory. It hashes openings unsorted, prefetches in bursts and decodes the commonest requests directly.

A uniform transfer in a block of 2,000 needs 10.7 BLAKE3 compressions, 4 random cache lines and about 350 bytes in order. On one Zen 5 core that is 115 + 34 + 20 = **170 ns**.
The target was 300 ns of all threads' CPU. **It was missed:** one thread takes 430 to 500 ns, and four take about 650.

All figures are from a 32-core VM whose load average was between 40 and 120, so its one L3 cache was of little use. One binary varied by 40% from run to run.
Binaries were therefore run in lockstep, 40 ms each in turn. A figure is the median of three runs, each giving the tenth percentile of its turns of eight blocks. Compare only within a row.
The ledger has 3 million accounts and 900 members, and the traffic is that of `kestrel-lab exec`, which is unsigned.

## What each change gave

| Change, in order | Uniform, 2,000, one thread | 5% hot, blocks of 120 | |
|---|---|---|---|
| [Sums in place of trees](keyed-sums.md) | to 747 | to 831 | The trees took 2,678 on a quieter day |
| Openings in the order of their first changes, and not sorted | 747 → 662 | 831 → 790 | |
| Prefetching in bursts of 64: the index, the accounts, the dirty set | 662 → 577 | 790 → 719 | |
| Prefetching senders, positions and the index's next line | not measured | 560 → 549 | within the noise |
| Inlining the rules; aligned positions | not measured | 549 → 524 | |
| The direct decoder | 546 → 553 | 530 → 542 | **No gain was shown.** The second binary also had the rules for offers. The prototype had gained 17. It also took overlong numbers that the general decoder refuses, as its own test found. So it was [withdrawn](../../experiments/direct-decoder) |
| Adding up a slot's two tags first; 64 leaves at a time, padded without a call | 553 → 536 | 542 → 523 | |
| Prefetching ids and offers for 128 requests, and not for the block | 452 → 495, and later 431 → 438 | | Offers: 1,131 → 964, and 1,512 → 1,151 in blocks of 8,000 |

## Where it stands

| Case | CPU, ns a request |
|---|--:|
| Uniform, 2,000: one thread; four threads | 464; 646 |
| Uniform, 20,000, four threads | 364 |
| With references of 32 bytes | 511 |
| Half of the load on one account | 365 |
| Chains through empty accounts | 346 |
| Uniform among 60 million accounts, in one run | 596 |
| Offers and acceptances, with ids and references | 964 |

Undoing 400 blocks of 2,000 took 22, 23 and 27 ms of CPU. A sweep takes 21 ns a row.
On a quiet machine with no AVX-512, and without link-time optimisation, two runs of `kestrel-lab exec` took 732 and 790 ns a transfer on one thread, and 45 and 44 ms to undo. Both targets are missed there.

`kestrel-lab exec --rivals --threads 4 --block 2000 --requests 150000` gave these in one run, built without link-time optimisation and on cores that other work shared.
The build with the trees, a moment later, took 3,165 ns of CPU for the first row.

| Workload | Sequential | Default | The default's CPU | Optimistic | Scheduler |
|---|--:|--:|--:|--:|--:|
| Uniform | 1,471 | 1,116 | 805 | 4,176 | 2,383 |
| Half on one account | 650 | 683 | 705 | 1,835 | 1,443 |
| Chains | 873 | 778 | 839 | 3,259 | 1,887 |

The rivals now pay for one more pass, which lists the openings in order.

## What binds

BLAKE3 takes 135 to 155 ns, which is near its limit. Most of the rest is cache misses that the roofline left out, because it assumed that the small tables stay in the cache. A block of 2,000
has some 800 batches and streams over a megabyte through the L2 cache, so each sender's key, member, range and position is fetched again for every block. So is the memory for each batch's decoded requests.

- Sharing a block among threads costs about 180 ns a transfer at this size. The threshold for it rose from 20 to 96 KiB of waiting blocks. It is now 64, since a full batch with long references no longer woke the threads, which a test demands. That was not timed.
- The prototype had a second, shorter path through the rules for plain transfers, and a second encoder that wrote their leaves in place. Neither was taken, since each repeats logic that decides money or signatures.
- Not tried: one allocation for all of a block's requests; one row for a sender's key, member and range; and tags by AES, which would save about 40 ns by arithmetic.
