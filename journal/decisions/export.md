# The export

**Status:** current.

**Summary:** `kestrel export` decodes stored blocks on the reader's machine, and its cursor is a height with part of that header's hash. So it needs no new call, and no knowledge of timelines.

## The problem

In a trial, `/v1/operator/log` was fast enough for a warehouse. But an acceptance there has no amount or accounts, and none of 421 expiries was in it.

## The source

These were compared by reasoning, and only the last was built.

| Option | |
|---|---|
| Add events to `ReadLog`, as first sketched | The replica would decode every block and encode it again. The log also lacks owners, currencies and balances. |
| Follow every member's feed | 10,000 streams, and each payment twice. |
| **The stored blocks, as the archiver gets them** | The replica only copies bytes, and a block's results have everything. The archive has the same form, so one reader serves both. The export must be of a release that knows the ledger's rules. |

## The cursor

A feed's cursor names its timeline, and a replica must reason about branch points to check it. A header's hash commits to the whole chain, so comparing it with the next block's parent is exact, across recoveries, cuts and restores.
A row in the middle of a block has a cursor too, so a loader may commit any prefix. The hash comes last and has a fixed length, so that no line that a crash cut short ends in a valid cursor.

After a recovery the export could have written a row that says "take back all above this height". A loader that ignored the row would be wrong in silence, so it stops instead.

## What is not whole

A `release` has no amount, and an `accepted` no details, since their blocks have none. Keeping every open offer in the export's memory would need an hour of blocks to be read again at each start, and a hold lasts a year. A join does it.

## Measured

One run of `docs/figures/export`, on 16 cores of a busy machine with AVX-512: it followed 3,592,744 operations at 119,641 a second and wrote as many rows, 194 ms behind at the 99th percentile, with 4.5 µs of CPU a row. The host's steal was not recorded.
That is half a core at the peak. A second export caught up at 248,000 rows a second beside it. No bottleneck was sought, since that is twice the need.
The median delay was 120 ms, a row was 700 bytes of JSON, and the export took 144 MiB. The run lasted 30 s, with three voters and no LTO. How fast PostgreSQL takes the rows was not timed.

## What went wrong

The test first started PostgreSQL with Python's `user=`, which forks. gRPC's threads aborted in some of those children. It now uses `runuser`.
