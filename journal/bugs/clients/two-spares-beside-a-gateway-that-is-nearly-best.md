# A client kept two spares beside a gateway that was nearly the best

**Status:** fixed.

## How it showed

`read_waits_for_a_dead_voter_after_two_dead_observers.py` waits until the Python client has only its gateway and one spare. In one run of all cases, it still had three connections after 30 s.
`each_failover_on_a_slow_line_takes_twice_as_long.py` has the same wait. Of 60 idle clients of one cluster on loopback, 2 kept three connections.

## Cause

A client leaves its gateway only for a replica that is 1.5 ms better. But it chose which streams to keep without that margin: the two of least cost, and the gateway.
If two others beat the gateway by less than the margin, it kept all three for good. One such client had costs of 8.09 ms at its gateway, and 7.71 and 7.81 ms at the others.

Rule D of `ledger.proto` asks for one spare. The extra connection costs a replica some memory and a ping every 20 s, and changes no answer.

## Fix

The Python client gives the gateway the same margin in both choices. Of 180 clients, none then kept three connections. Neither case was changed.

The Rust client's `Route::reach` had the same fault, and has the same fix. Its test is `a_gateway_that_two_others_beat_only_slightly_keeps_one_spare`.

## Test

`test_a_gateway_that_two_others_beat_only_slightly_keeps_one_spare`, in `clients/python/tests/test_rules.py`, failed before the fix.
