# H11: Gateways let in half a minute's worth of retries behind a narrow window

**Status:** fixed, in two steps.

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

## Why that was not enough

Fault seeds 2045103 and 2051966 have that window, links of up to 80 ms, and gateways of the real size. They make about nine small blocks a second. Each gateway lets a member have its budget,
so the batches of a member that retries at all of them took a median of 16 and 19 s, while the other members' took under one. Its client there gives a request up after 3 s, and sends it again at the back of the queue.

With the simulator's time limits ten times as long, 2051966 ended well after 174 s. In 2045103, 18 errands made no progress for 150 s while the load went on. So this is more than a slow drain.
We did not try whether a real window allows it, on very thin links and with a short deadline.

The test is `a_members_retries_behind_a_narrow_window_drain_in_time`. Of its first 24 runs, 5 failed.

## The second fix

A member whose batches are late is now [held to what really drains](flood-on-thin-links-repeats-itself.md), so its retries no longer refill the queue. With that alone, one run in ten of scenario 2051966 still failed.
Its trace showed 2,000 transfers that were let in before any batch was late, and took over 20 s to drain. So a gateway's budget is now one window's worth of bytes, and not four. The test passes with both.
The smaller budget changes nothing at a real replica, whose window is far wider.
