# The bytes that a replica writes

**Status:** current.

**Summary:** Under a heavy load a snapshot now waits for about as many requests as the state has rows. Each block is still written twice, and a signed operation still takes 118 bytes of history against a target of 100.

## The problem

[Seven replicas on one disk](id-reads.md) write more than it sustains, and a national replica must fit all its writes on one. These are bytes for each signed operation with a 32-byte reference:

| | Daily peak, with details | National, before | National, now |
|---|--:|--:|--:|
| The log | 230 | 68 | 68 |
| The history, with its segments' indexes | 278 | 118 | 118 |
| Skip indexes, once there are five levels (calculated) | 35 | 35 | 35 |
| Rewriting the index of ids (calculated) | 260 at five days | 75 after an hour | 75 |
| Snapshots (calculated) | 40 to 80 | up to 230 | 38 |

A lone replica without details wrote 28 MB/s when new, and 61 with five days of ids, which agrees with the fourth row.

## Snapshots

Under a heavy load most rows change between two layers, so each snapshot is nearly whole: 3.4 GB for 250 million accounts and a full table of ids, every 15 s.

| Option | |
|---|---|
| A period of 60 s for all | The daily peak's restart would replay 7 million operations, and miss its 5 s. |
| A share of the bytes written | Replicas would pick different heights, by what each happened to write. |
| Above 280,000 requests a second, wait for as many requests as there are rows, or 90 s | Chosen at first. A snapshot then costs a request about one row. But where a slow disk holds the load back, 90 s are far fewer requests, and [the snapshots filled that disk](../measurements/national-at-full-size.md#the-second-snapshot). |
| Wait for a quarter of the rows at any load | A large ledger's restart at the daily peak would replay up to 67 million operations. |
| Count 140,000 a second as heavy for every state | One file of a million beside the daily peak would put a snapshot off for 50 s. |
| **As at first, but for at most 84 million requests in place of 90 s. From 134 million rows on, 140,000 a second are heavy** | Chosen. The lower rate is there because such a snapshot can itself slow the load to under 280,000, by calculation, and so bring on the next. Lighter loads and small states keep their schedule. |

A seal's snapshot now also counts as the last one, so no other follows it at once. The price is a national replica's replay of up to 84 million operations, about a minute, and 12 GB of log. Loads between those rates and a million now pay that price too. The schedule has a unit test.

## What stands in the way

- **The second copy of each block** is nearly half of the daily peak's writes. Without it seven replicas would need 230 MB/s in place of 420. But the history keeps a block in one frame with its results, and its pieces name offsets in that file,
  while the log also holds blocks that never become final. Sharing them means a new format for both, and ext4 has no reflinks. With the replicas' data in memory, `aged` had a p99 of 138 ms at 14% steal; on that machine's disk, 14.8 s.
- **100 bytes of history.** An acceptance repeats its offer's reference, accounts and amount, which is 22 of the 118. Pointing to the offer would give 96, but a statement, a feed or a receipt would then need a second block, which may be past retention.
- **The index of ids** rewrites each entry about 65 times at five days. A second level would cut that to about 10, for a second filter and up to two reads.
- A fan-out of 16 would save one level of skip indexes in five, but doubles the tables that a lookup reads on each. It was not tried.

## Sizing

At 15,000 payments a second, a new ledger of seven took 139 bytes an operation, and 302 with 300 bytes of details (8 s, one run each). A payment is two operations. Five levels of skip indexes add about 12.5 bytes each for its id, and the index of ids 8.
That gives the manual's 350 and 680. Its rates of writing are the table's rows at 120,000 operations a second, and its memory is the 4,252 to 4,361 MiB of `five-days`.
