# A member stayed at a far gateway, on a third replica's stale word

**Status:** fixed.

**Summary:** After a change of leader, a few members could stay at a gateway that cost them about 45 ms more than their best. No answer was wrong or lost.

The sweep of overloads found it, once [members moved less in an overload](overloads-that-drain-too-slowly.md). In seed 1304 the p99 of site 6 was 162 ms two seconds after the backlog, against 121 before.

## Cause

A client goes by the latencies that any replica last gave it. While the lead moves, the replicas disagree for a moment. We traced one of the six members that were slow:

1. It uses gateway 6 with 3 as its spare, and has dialled 4 while 3 did not serve.
2. Gateway 4 says that a transfer takes 138 ms through 6, and 54 through 3. Both are out of date, and the client moves to 3.
3. It hangs up on 4, which so never corrects its word. Gateway 3 has already said 117 and 85, and has no news. Gateway 6 is idle, and sends no response for a change of latency alone.

The client did restore the word of a gateway that another had overruled, but only while it stayed with that gateway. The member had not returned when the run ended, 7 s later.

## Fix

A client that has moved on a third replica's word goes by its new gateway's own, from that gateway's next response. A move on the word of either gateway changes nothing, so two that disagree cannot send it back and forth.
The Python client did not have the bug, as its code shows: it takes its gateway's own word after every move.

## Test

`crates/sim/tests/known_seeds.rs` holds seed 1304.
