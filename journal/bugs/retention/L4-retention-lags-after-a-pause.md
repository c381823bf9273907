# L4: the simulator's oracle rejected a retention that lags after a pause

**Status:** fixed.

## How it showed

In `long-pause` seed 35000831, one replica kept 32 blocks more than the other two, which referred readers to it. The oracle demanded `too old`.

## Cause

The retention clock follows the wall clock at no more than twice the rate of the monotonic clock. The replica reads the wall clock, and the archive's thread uses that reading a moment later.

Replica 2 queued a reading at 4.1532 s, and was paused for 90 s at 4.1538 s. On waking, the archive used up those 90 s on the old reading. The next reading was then 90 s ahead of the retention clock,
which gained one second in each second from there on. The other two had no reading in their queues, and did not lag.

So the replica kept more than its setting for as long as it had been paused, just as one does that was down. It lost nothing, and every answer was true. The oracle allowed such a lag only after a restart.

## Fix

The oracle also allows it to a process that had a reading in its archive's queue when the long pause began, if that pause outlasted the oracle's patience of 15 s, and only for as long again as it lasted.
The run goes on until then, and the old demand applies from there. `docs/backup.md` now names the pause.

The system is unchanged. Sending the monotonic time with each reading would remove the lag. But the same interval counts the wait for a missing oldest block, and a stalled archive would then count time in which it had asked no peer.

## Test

`readers_are_referred_to_a_replica_whose_retention_lags_after_a_long_pause`, in `crates/sim/tests/known_seeds.rs`.

## Cost

We ran that seed's scenario with 400 other dice, and stalled one archive just before the pause so that it held a reading.

| Retention clock | Runs that the old oracle rejects | The new one |
|---|---|---|
| Sound | 24 | 0 |
| Stops for good once it lags | 140 | 145 |
| Loses every pause | 10 | 6 |
| Runs on at the true rate once it lags | 23 | 0 |

Neither oracle tells the last of these from the sound clock.
