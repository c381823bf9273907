# When a client leaves its replica

**Status:** partly replaced by [the client protocol](client-protocol.md), in which the gateway decides.

**Summary:** Keep-alives while an answer is owed, and a spare stream that is already open.

**The problem.** The members at the leader's site lose their gateway and the leader at once. Their stall must stay under
550 ms, and the election takes about 380 of that. So a client has to notice, move and send again before the election ends,
and a paused process closes no socket to tell it. Yet a client that leaves a healthy replica doubles its load on the
cluster, just when that is slow.

**What it goes by.** A deadline on the answer cannot tell a dead replica from a live one that waits for an election. HTTP/2
pings are answered by a replica that is cut off from its peers, and at 50 ms they would be 18,000 a second from 900 idle
clients. So the replica speaks: a keep-alive every 50 ms while it owes an answer, saying whether it serves, and nothing
otherwise. These alternatives were reasoned away, not built. The client leaves on a broken connection, on `not_serving`, after
190 ms of silence beyond the round trip, or after 2 s of keep-alives with no answer. The second nearest replica's stream is
already open and authenticated, since opening one takes four round trips: 190 ms from site 3.

Seven real processes on the reference network, three clients sending every millisecond, three runs each, on a shared machine
at a load average near 58:

| The leader at site 3 is | Its client moves after | Stall at site 3 | Stall at site 2, whose clients stay |
|---|---|---|---|
| killed | 5 to 6 ms | 409 to 414 ms | 320 to 325 ms |
| paused | 191 to 193 | 410 to 435 | 323 to 345 |
| cut off | 201 to 204 | 458 to 479 | 398 to 409 |

A pause costs about what a kill does, so noticing sooner would buy nothing: the requests already wait at the next gateway when
the election ends. Site 3 stalls longer than site 2 because its last answer comes at the moment of the fault, not 60 ms after,
and its first has 24 ms further to go. At 60,000/s on the same busy machine, one run each gave 437 ms for a kill, 477 for a cut
and **607 for a pause**, which is over the target; see [performance](../../docs/performance.md) for a quiet machine.

**Not flapping.** A client whose own process stalled would wake to find every replica silent, so it looks a second time 20 ms
after it first notices. Its patience grows to twice the longest recent gap, up to a second. A replica that let it down waits
out a second of probation. A round trip is the least of five pings, and a nearer replica must be 1.5 ms nearer.
It was a fifth at first. With replicas 1, 2 and 3 down, members at site 2 then stayed with a replica 68 ms away beside one at 66,
which put their floor at 240 ms and not 226, and the p99 at 246. With 1, 3 and 5 down it allowed a floor of 251, not 207.

**A wrong guess: that handshakes are free.** The first version dialled every replica as soon as it lost its spare. At
60,000/s, 129 clients sit at site 3, but the benchmark counted 209 to 275 failovers. The others were clients of healthy
replicas that found them "silent" in the half second after the fault. Then a test of idle cost failed outright: 900 new clients
on one thread never connected at all. I took that for timeouts that all fell together, made them double, and nothing changed.
Stack samples showed P-384 arithmetic. Both rcgen and rustls default to it, for certificates and for key exchange, and 645
handshakes at once kept the threads busy that should have been reading keep-alives. Putting X25519 first did not help either,
because rustls still made a P-384 share. Now certificates are P-256 and the client offers X25519 alone. It dials one new
spare, and all the others only once its last usable replica misses a keep-alive.

| One 8 to 10 s run of each fault at 60,000/s, shared machine | Before | After |
|---|---|---|
| Failovers when the leader is paused, killed, cut off (129 are due) | 209, 269, 214 | 129, 129, 129 |
| 900 new clients on one thread, until all have chosen a replica | over 30 s | 6.3 s |

Once settled, 900 idle clients hold two connections each, ping each every 20 s, and use 0.008 cores together.

**A crowd.** With 10,000 members on [separate machines](../measurements/separate-machines.md), a replica's death disturbed two sites for up to 5 s, and the worse was
not its own. It was the one whose clients had lost only their *spare*. All 1,430 shook hands at once, and all retried the dead address six times in
two seconds. That starved them, they missed a keep-alive, and so each dialled every other replica too. Much of this cost fell on the load machines, where 1,430
clients share two threads; real members would bring only the replicas' half of it.

| Replica 4 killed, then replica 1; one run each | Worst site's p99 | Longest wait | Failovers (2,860 are due) |
|---|---|---|---|
| As it was | 1,963 ms | 2.8 s | 13,622 |
| A spare is replaced at a random moment within 4 s; all are dialled only if the last was not heard since the loss | 1,063 | 1.5 | 5,260 |
| **And a dead replica is retried only every 1 to 2 s, unless the client is stranded** | **396** | **0.64** | 3,308 |

The price is that a client whose second replica dies within those 4 s must first open a stream, which takes four round trips. That price
first fell on every cluster, and broke a test that wants a new spare at once. So replicas now say how many connections they have, and the
time is 1.6 ms for each: 4 s with 10,000 members, 0.4 s with 900, and nothing with a few.

**The Python client** makes plain calls instead of holding a stream, and so gets no keep-alives. It pings a replica that has
taken 150 ms over a call, and leaves if that ping takes 150 ms more than two round trips. That needs no thread of its own. Its
stall has not been measured.
