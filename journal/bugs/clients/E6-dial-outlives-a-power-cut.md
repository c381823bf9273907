# E6: the clients waited for up to 30 s on a dial to a machine that had lost power

**Status:** fixed.

## How it showed

In the simulator, all replicas paused for 40 s and then lost power. On real processes the client answered 19.5 s after its replica was back.

## Cause

The client gives each dial that stalls twice as long as the last, up to 30 s, so that a crowd of slow handshakes can end. While it waits for the replica's half of the handshake it sends nothing.
A machine that has come back resets a connection only when it gets a packet of it.

## Fix

The client's sockets send a TCP keep-alive after 2 s of silence. The kernel of a slow replica answers that, so a crowd loses nothing. A SYN that has no answer for 5 s is given up, since the kernel repeats it ever more rarely.

## Test

`check/cases/dial_outlives_a_power_cut.py`, which closes the sockets of a hung replica without a reset.

## Cost

An idle connection carries one empty packet each way every 2 s.

## The Python client

It waited as long, 19.5 s. Its sockets belong to gRPC, whose own keep-alives begin only after the handshake, and which has no option for the kernel's. So once a dial has taken 2 s, the client finds
the process's sockets to that replica in `/proc/self/fd`, and turns the same keep-alives on. A shorter limit on dials, or a second dial beside the first, would have added to a crowd of handshakes.
The test is `check/cases/python_dial_outlives_a_power_cut.py`. Each dial costs one more thread for 2 s, or until it ends.

## Through an HTTP proxy

The Python client still waited 19.5 s. The connection that the machine has forgotten is the proxy's, so no option on the client's socket can help. On a system other than Linux the client finds no socket at all.

**Fix.** If the client finds no socket to the replica, it tests a long dial with a second one, which pings the replica and is closed if no answer comes in 5 s. It takes the place of the first only if it is answered before it.
So a slow replica has as long as before. This is done only while no replica serves the client, and only from the third stalled dial on, since the first two end within 10 s.

A limit of 8 s on every dial was tried too. It ends the wait, but the client then never reached a replica whose handshakes take 12 s.

**Test.** In `check/cases`, `python_dial_through_a_proxy_outlives_a_power_cut.py` now waits 1.5 s. Any second dial would satisfy it, so `python_pays_through_a_proxy_after_a_power_cut.py` times a payment
at a real replica: 2.3 s, where it was 20.2 s. `python_reaches_a_slow_replica_through_a_proxy.py` is the slow replica.

**Cost.** Such a client begins up to three more handshakes with a replica in 20 s, where it began one. That is the rate of its first dial, and it adds to a crowd. A crowd of such clients was not measured.
A second dial may outlast the client's `close` by 5 s.

**Review.** The fix first closed the second dial even when it was answered, and dialled a third time. Behind a proxy that passes on only every other dial, the client then threw away each good one, and had not paid after 45 dials in 90 s.
The client from before the fix had not paid either. It now keeps the connection that was answered, and pays after 4 dials: `python_keeps_the_dial_that_was_answered.py`.
With shortened time-outs and a proxy that delayed or dropped dials at random, 300 clients, 20 at a time, paid or were closed at random moments. They left no thread or descriptor behind, and no thread raised an exception. Forty more processes exited cleanly in the middle of dialling.
A client with no proxy also dials a second time while its SYN has no answer or its name server is slow, since it finds no connected socket then either.

A second review found no fault in keeping the second dial. It forced that 416 times on one and on three real replicas, with 3,228 batches in flight on the connections that were replaced.
All 33,839 payments settled, and the balances moved by exactly that much. No call failed, no batch or ping stayed owed, the time-out went back to 5 s, and no thread was left.

## What remains

The simulator [models the reset](../tests/E6-simulator-had-no-resets.md) only after a long pause. A system other than Linux takes the same path as a proxy, but none was at hand to test on.
