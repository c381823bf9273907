# W10: `status` said that nothing acknowledged was lost when it was

**Status:** fixed.

## How it showed

The four disks that held a payment were destroyed, and three of those machines were replaced. `kestrel status` said "Nothing acknowledged is lost."

## Cause

It said so unless four replicas reported an empty disk. It took a replica that it could not reach, or one that might be on an old disk, for sound.

## Fix

It says so only if a majority of the replicas are trusted, and the cluster has never been recovered. With fewer trusted, it names the
condition: what was acknowledged is safe unless a majority of the disks are lost or out of date.

## Test

`nothing_is_said_to_be_lost_or_safe_on_the_word_of_disks_that_were_not_seen` in `crates/server/src/diagnosis/tests.rs`.

## Cost

None.
