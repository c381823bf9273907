# E6: the Python client waits for up to 30 s on its first ping to a machine that has lost power

**Status:** fixed.

## How it showed

We repeated [seed 35000398](../tests/E6-simulator-had-no-resets.md) with a real replica and both real clients. Two dials hung, and a relay cut the third without a reset. It did so after each of four rounds of the
replica's bytes, and either let the kernel acknowledge the client's last packet, or dropped packets for 1 or 4 s.

The Rust client dialled again within 3 s in all 12 cases, and the Python client within 3.4 s in 11. In the twelfth its stream had opened and its first ping had been acknowledged. It waited 19.8 s.
No answer was wrong, and nothing was lost.

## Cause

The client [turned TCP keep-alives on](E6-dial-outlives-a-power-cut.md#the-python-client) only for a dial that is still opening after 2 s. But its time-out stays long until the first pong.
A dial that opened at once had neither keep-alives nor a short time-out until then.

## Fix

`Driver._watch_dial` goes on while `replica.hang_up_after_s` is above `HANG_UP_MIN_S`, even if the stream is open. The wait is then 3.6 s.

## Test

`check/cases/python_ping_outlives_a_power_cut.py`.
