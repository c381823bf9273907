# A bad sector in a pack stopped the archiver for good

**Status:** fixed.

## How it showed

An independent test of the operator's tools made reads of the only copy of a pack fail. Every start failed, although the replicas kept those blocks.

## Cause

Only absent or wrong bytes led to fetching the blocks again. A read error was taken for a passing fault.

## Fix

A start that cannot read a pack fetches its blocks again, and only then sets the pack aside. A read error alone still raises no alarm.

## Test

`check/cases/bad_sector_in_a_pack_stops_the_archiver_for_good.py`.

## Cost

A passing fault may leave a spare pack. An unreadable pack below the newest snapshot is reported and holds up the floor, but is fetched again only once it is removed.
