# E6: the clients waited for up to 30 s on a dial to a machine that had lost power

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

## What remains

The simulator [models the reset](bug-E6-simulator-had-no-resets.md) only after a long pause. The Python client's repair works only on Linux, and not through an HTTP proxy.
It also misses [a dial that opens at once](bug-E6-first-ping-outlives-a-power-cut.md).
