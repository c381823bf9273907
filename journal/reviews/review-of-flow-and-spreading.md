# A second review of the last fixes to flow control and spreading

**Status:** current.

**Summary:** Neither fix can lose or change a transfer. Four defects of latency or memory were fixed, and three small costs remain.

A model that had written none of this code read `21323ca3` (the pace of large blocks), `259d47eb` (copies that nobody sent) and `9ae70e24` (one member's file), with the modules around them.
It used the timed simulator and the benchmark, and injected no new fault on real processes.

## Findings

| Finding | Now |
|---|---|
| A gateway numbered all of a file at once, and numbered batches leave in order. A file of 3.4 MB closed the link's window of 768 KiB, so the site's other members waited for a round trip. The scenario missed this, because its gateway read the file four times too slowly. | Large batches wait in the gateway's fair queue, and leave part of the window free: `a_file_that_outgrows_its_gateways_window_leaves_room_for_the_others`. |
| `full_due` paced a run of large blocks by the executor's mean rate. While stages do not yet overlap, that is one block at a time, which keeps them from overlapping. It was also the third rule on a block's size. | [One short quantum](../decisions/short-blocks.md) replaces those rules. |
| After a step, the leader held the rate to twice what followers had reported for tiny blocks. | It allows for what larger blocks have saved its own executor. |
| A gRPC message of empty requests, linked transfers or approvers' signatures decoded to about fifty times its size before it was charged. | They are counted first. Beyond 2,048, a message may have one for each 6 bytes, which is the shortest real request. |

## What remains

- A message of the shortest real requests still takes about 20 times its size while it is decoded, and JSON is not counted first. Only two large messages are decoded at once.
- If one span of an append was never sent to a follower, that follower asks at once for all that the append lacks, even for copies that are on their way. That costs the leader's link some bytes.
- For 1.5 s after any peer is suspected, a follower asks for every copy that is 20 ms late. A host that is short of CPU time can cause both conditions.
