# A flood on thin links filled the log with repeats

**Status:** fixed.

## How it showed

An independent stress test sent a million transfers through links of 15 Mbit/s, which carry about 6,300 a second. Up to 1.5 million repeats reached the log, and waits reached 485 s.

    kestrel-lab bench [--signed] --rate 200 --seconds 20 --flood 0:20:50000 --flooders 7 --reference-bytes 32 \
        --accounts 100000 --members 14 --link-mbit 15 --threads 1 --patience 120

## Cause

The admission rate left out the leader's link, so each flooding member had a credit of about 65,000 transfers. Together that is over a minute of queue.
A client that left its gateway sent all of that again, while the first copies still waited at the leader. Why the first clients left was not established.

## Fix

The admission rate is at most what the leader's link carries, at the recent size of a transfer.
A gateway's budget has a lower bound, though, and the rate is only an estimate. So once a batch has taken over 2 s while blocks became final, its member is held to what really drained in 2 s, and to no fewer than 64 transfers.
Prompt batches raise that limit again, and it is lifted after 10 s without a slow one. A batch that was sent within a credit still waits, and is not refused.

## Test

`a_member_whose_batches_are_late_is_held_to_what_drains_but_not_after_an_outage` and `the_admission_rate_is_no_more_than_the_link_carries`.
The flood was run once for each row, with both changes together, on five cores of a busy machine and in a build with little optimisation.

| Flood | Longest wait | Failovers | Repeats | Leaders | The other members' p99 |
|---|---|---|---|---|---|
| Unsigned, before | 151 s | 46 | 59,761 | 4 | 680 ms |
| Unsigned, after | 138 s | 0 | 0 | 1 | 640 ms |
| Signed, before | 222 s | 265 | 361,827 | 2 | 850 ms |
| Signed, after | 138 s | 0 | 0 | 1 | 646 ms |

The outside check's flood on starved cores, which may have the same cause, was not run again.

## Cost

A member whose batch was late for some other reason has less room for a few round trips. Its single calls beyond that room are told to retry.
