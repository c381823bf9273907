# A replica that was paused for just over half a second stays in doubt for good

**Status:** fixed. [The rule of doubt](../../decisions/doubt.md) restarts a replica that stays in doubt while it could recover.

## How it showed

In fault seed 613037220, one of seven machines stood still for 0.6 s, and its links to two peers stayed cut. It took no block for the remaining 90 s of a longer run, although it heard four trusted peers. The others went on settling.

## Cause

One peer found that it had lost 501 ms, and the others found less than the 500 ms that are allowed. One of its two witnesses agreed with its clock, so it [waited for more peers](../consensus/one-jumping-clock-unseats-three.md) instead of restarting.
That wait ends only once three peers agree or four accuse. An accusation is never taken back, so each of the other three had to agree.

Their greetings all did. But a peer that speaks over a second late counts as an accuser unless its disk state is current, and that state stays unknown for as long as a process runs that started without a boot marker.
So a peer that had never rebooted counted against it, and neither side reached its number. The accusation and the greetings were printed, and the last step is inferred from them.

## Fix

Not attempted. A late peer should count as an accuser only if it has no reading from before the doubt. A replica that hears enough trusted peers to recover could also restart instead of waiting.
Either changes when a restored machine is believed or a sound one restarts, and so needs a review.

## Test

None. The seed no longer fails, since the changes of 0.4.0 redrew it.

## Cost

None.
