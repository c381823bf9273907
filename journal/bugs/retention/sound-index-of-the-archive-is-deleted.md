# An observer deletes its sound index of the archive

**Status:** fixed.

## How it showed

Two independent tests of the operator's tools found three ways. The index can take days to make again, and no old payment can be read or returned meanwhile.

1. It is deleted at every restart if it reaches back to blocks of rules 2.
2. It is deleted if a read meets the deletion of its oldest segment.
3. It is deleted again and again after a recovery that follows an outage of over an hour, until the archiver has the new profile.

## Cause

`Indexer::run` deletes everything on any sign of damage, and three things look like that.

1. `History::open_at` calls `reindex`, which tries to decode an outline's addresses as blocks.
2. `Visit::on_disk` opens a segment's files after it has left the catalog's lock, and reports a missing file as damage.
3. `Indexer::extend` takes blocks from the archive's last timeline, and checks each only against its parent.

## Fix

The outline is now [repaired by segments](../../decisions/repairing-the-outline.md), and deleted whole only if it is another cluster's or another format's.

1. It is never reindexed or salvaged. A segment that would be becomes a gap.
2. The report of a file that the catalog no longer lists is ignored, as in a replica's own history.
3. The indexer reads the archive in the observer's timeline, and adds only blocks that a certificate proves final there.

## Test

[`restart_throws_away_the_index_of_an_upgraded_archive`](../../../check/cases/restart_throws_away_the_index_of_an_upgraded_archive.py), [`read_of_an_expiring_payment_throws_the_whole_index_away`](../../../check/cases/read_of_an_expiring_payment_throws_the_whole_index_away.py) and [`observer_indexes_given_up_blocks_after_a_recovery_and_loses_its_index`](../../../check/cases/observer_indexes_given_up_blocks_after_a_recovery_and_loses_its_index.py) hold. `crates/store/tests/history/outline.rs` counts the blocks that damage and a recovery cost.
