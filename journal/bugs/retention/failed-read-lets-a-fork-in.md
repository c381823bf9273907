# A failed read let a fork into the archive

**Status:** fixed.

## How it showed

An independent test of the archive's fixes forked a cluster, and made one read of the last pack fail. `restore` then gave the fork, without an archived payment. No release had this bug.

## Cause

The [fix for bad sectors](bad-sector-stops-the-archiver.md) fetched a pack's blocks again after any read error. It looked for a fork only in the block above, which the last pack lacks. Readers preferred the forked pack, since it was longer.

## Fix

That fix is undone. A read error fails the start, and nothing is fetched.

## Test

`check/cases/failed_read_lets_a_fork_into_the_archive.py`.

## Cost

A bad sector stops the archiver again, as in 0.2.0.

## The same mistake elsewhere

A last pack that had really decayed was fetched again with the same gap, so a fork took its place with no alarm. Release 0.2.0 stopped there instead.
A pack's name gives the height, term and time of its last block. The archiver now raises the alarm of a fork unless the cluster's block has those.
The test is `check/cases/decayed_last_pack_is_replaced_from_a_fork.py`.

An independent test of that check got a false alarm from it, since a pack of blocks that a restore inherited is named with term 0. Only its time is now compared.
The test is `check/cases/decayed_inherited_pack_is_called_a_fork.py`.
