# A member stays at a far gateway, on a third replica's stale word

**Status:** open.

**Summary:** After a change of leader, a few members can stay at a gateway that costs them about 45 ms more than their best. No answer is wrong or lost. A fix exists, but has not been swept.

The sweep of overloads found it, once [members moved less in an overload](overloads-that-drain-too-slowly.md). In seed 1304 the p99 of site 6 is 162 ms two seconds after the backlog, against 121 before.
`kestrel-lab sim --overload --from 1304 --seeds 1` repeats it.

## Cause

A client goes by the latencies that any replica last gave it. While the lead moves, the replicas disagree for a moment. We traced one of the six members that were slow:

1. It uses gateway 6 with 3 as its spare, and has dialled 4 while 3 did not serve.
2. Gateway 4 says that a transfer takes 138 ms through 6, and 54 through 3. Both are out of date, and the client moves to 3.
3. It hangs up on 4, which so never corrects its word. Gateway 3 has already said 117 and 85, and has no news. Gateway 6 is idle, and sends no response for a change of latency alone.

The client does restore the word of a gateway that another has overruled, but only while it stays with that gateway. The run ends 7 s later, so it does not show when the member returns. A spare is pinged every 20 s, and its pong should carry the news.

## A fix that has not been swept

With [this patch](../../../experiments/third-replicas-word.patch), a client that has moved on a third replica's word goes by its new gateway's own at that gateway's next response.
Seed 1304 then passes, as do the seven other overloads that we ran. It can change any run that has clients, so it needs all the sweeps before it is taken. We have not looked at the Python client.
