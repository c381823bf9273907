# A bad sector stops the archiver for good

**Status:** fixed, at the second attempt.

## How it showed

An independent test of the operator's tools made reads of the only copy of a pack fail. Every start failed, although the replicas kept those blocks.
A later test showed the same for the newest snapshot. An unreadable pack below that snapshot lets the archiver run, but is never replaced, so the floor never rises.

## Cause

Only absent or wrong bytes count as a loss. A read error is taken for a passing fault.

## The attempt that failed

A start that could not read a pack fetched its blocks again, and then set the pack aside. The guess was that a fresh copy is harmless. It is not if the cluster has forked:
one failed read [let the fork into the archive](failed-read-lets-a-fork-in.md). The attempt also did nothing for snapshots or older packs.

## Fix

The start, the floor and the scrub each had their own way to replace a pack, and only the first compared the cluster with the pack's name. All now call `scrubber::replace`.
It first demands that the cluster's block has the term and the time in the pack's name, and that the next block is the archive's. An unreadable pack is set aside only once all its blocks are stored again.
The hash in the name cannot serve as the proof, since replicas keep different certificates for the same blocks.

A start passes over one unreadable snapshot if packs lead up to it from the one before, and takes a new one. It gives nothing up.

## Cost

One read error that would have passed can cost a spare pack, or a spare snapshot and the execution of one span.
An unreadable object that the replicas cannot replace still needs the operator, since it cannot be told from a passing fault.

## Test

These are in `check/cases`: `bad_sector_in_a_pack_stops_the_archiver_for_good.py`, `bad_sector_in_a_snapshot_stops_the_archiver_for_good.py`
and `unreadable_old_pack_freezes_the_floor_for_good.py`.
