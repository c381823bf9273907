# H11: Gateways let in half a minute's worth of retries behind a narrow window

**Status:** fixed.

## How it showed

After other fixes had changed what every seed does, fault seed 94 failed: a client's requests made no progress for 15 s, although a majority was healed and blocks became final steadily.

## Cause

That seed's window holds 1,024 bytes, so the cluster orders about 800 transfers a second. A gateway's budget is half a second of the admission rate, and at least 16,384 transfers.
Neither figure knows of the window. So the gateways let in some 3,000 batches of one member's retries, and that member's new requests waited behind them.

## Fix

A gateway's budget is at most about four windows' worth of small transfers.

## Test

`gateways_let_in_no_more_than_a_narrow_window_soon_orders`, in `crates/sim/src/known_bugs.rs`, runs that seed's scenario with 200 other dice. More than a dozen of them fail without the fix, and none
with it. The seed, the workload and the oracle are unchanged. A review by reading found no fault in it. It noted that only the simulator
has windows that are narrow enough for the new bound to act, so its seeds with such a window now queue less at their gateways.

## Cost

None with the window of a real replica, which is 16 MiB and is not a setting. The other causes of starving clients [are still open](H11-leader-wakes-and-serves.md).
