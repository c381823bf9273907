# A restored peer or a late greeting made a sound replica give up its boot marker

**Status:** fixed.

## How it showed

In nine [new fault seeds](../../reviews/new-seeds-of-release-0-3.md), a sound replica restarted because its clock seemed to have lost 4 to 14 s. In a tenth, it took no handover again.

## Cause

A reading in another series that was lower than the last counted as the uptime after a reboot. A restored peer gives such a reading once it has restarted. So does a late message with handovers from a peer's earlier process.

## Fix

[The fix for peers that have moved](moved-peer-accuses.md) covers both. The peer's next heartbeat shows that so much time cannot have passed, and withdraws the accusation.

## Test

`a_lower_reading_in_another_series_restarts_no_sound_replica`, in `crates/sim/tests/known_seeds.rs`.

## Cost

None.
