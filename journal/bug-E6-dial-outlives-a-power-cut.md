# E6: the Rust client waited for up to 30 s on a dial to a machine that had lost power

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

## What remains

The simulator does not model the kernel's keep-alives, so its client still waits. The Python client's sockets belong to gRPC, and were not changed.
After the same power cut it dials again 19.5 s after the machine is back. The expected failure is `check/cases/python_dial_outlives_a_power_cut.py`.
