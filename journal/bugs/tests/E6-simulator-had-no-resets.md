# E6: the simulator's machines never reset a connection after a power cut

**Status:** fixed.

## How it showed

In `long-pause` seed 35000398, the clients that use the real protocol got no answer for 15 s from a replica that served everyone else.

## Cause

The only replica pauses from 1.8 to 41.8 s. Each client hangs up after 5, 10 and 20 s, so its time-out is 30 s when it dials again at 37.1 s. That connection opens at 41.795 s, and the
machine loses power 1 ms later, before it answers the first ping. Only that answer would have put the time-out back to 5 s. The replica is back at 42.8 s, and the clients would have waited until 71.8 s.

A real kernel does not leave it at that. It retransmits the ping, or sends [a keep-alive](../clients/E6-dial-outlives-a-power-cut.md) if the ping was acknowledged, and the machine answers either with a reset.
The simulator modelled neither, so it was the model that was wrong.

## Fix

A machine that is back now resets the connections on which it had sent no response. The reset comes no sooner than a real one would: after as long again as the outage lasted, and 2 s more.
It comes only in runs that have had a pause of over 15 s. Everywhere else, the client must still recover by its own time-out.

We did not make the client shorten its time-out as soon as a stream opens. A gateway that is slow to answer first pings would then get a new crowd of handshakes every 5 s.

## Test

`clients_return_to_a_replica_that_loses_power_as_it_accepts_them_after_a_long_pause`, in `crates/sim/src/scripts.rs`. The simulator has no sockets, so it cannot show that the real client turns keep-alives on.
`check/cases/dial_outlives_a_power_cut.py` does. The Python client [did not always](../clients/E6-first-ping-outlives-a-power-cut.md).

## Cost

With a client that never hangs up, 34 of `long-pause` seeds 0 to 249 failed before, and all of those still do. Runs without such a pause are unchanged.

## Seed 1646

We ran 543 other `long-pause` seeds with one archive stalled just before the pause, which ordinary runs do not do. In one, 1646, the only replica's clients made no progress for 15 s after a pause of 90 s.

It repeats at `30f4f18a`, if `hold_up_a_block` stalls replica 0's archive as long as its execution. The clients' time-outs had grown to 30 s, as above. Their connections opened at 93.44 s.
At 93.48 s they got a response that said the replica served, but held no pong, and they sent their batches. The machine lost power at 93.505 s, before it had answered the first pings. The simulator resets no connection that has had a response.

This time the client was at fault, and it still was at `14e4468f`: it used a replica on any response, but shortened its time-out only on a pong. Any response does so now. The Python client probes its connection until the first pong, and is unchanged.
A real kernel's reset would have ended the wait sooner. The test is `a_replica_that_has_spoken_is_dialled_again_after_the_shortest_silence`.
