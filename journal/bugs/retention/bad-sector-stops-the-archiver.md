# A bad sector stops the archiver for good

**Status:** open. A fix was tried and undone.

## How it showed

An independent test of the operator's tools made reads of the only copy of a pack fail. Every start failed, although the replicas kept those blocks.
A later test showed the same for the newest snapshot. An unreadable pack below that snapshot lets the archiver run, but is never replaced, so the floor never rises.

## Cause

Only absent or wrong bytes count as a loss. A read error is taken for a passing fault.

## The attempt that failed

A start that could not read a pack fetched its blocks again, and then set the pack aside. The guess was that a fresh copy is harmless. It is not if the cluster has forked:
one failed read [let the fork into the archive](failed-read-lets-a-fork-in.md). The attempt also did nothing for snapshots or older packs.

A fix must prove that the fetched blocks are those of the pack before it writes any, for example by the hash in the pack's name.

## Test

These are in `check/cases`, and are expected to fail: `bad_sector_in_a_pack_stops_the_archiver_for_good.py`, `bad_sector_in_a_snapshot_stops_the_archiver_for_good.py`
and `unreadable_old_pack_freezes_the_floor_for_good.py`.
