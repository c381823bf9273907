# `recover` named a false height for a disk that an earlier recovery had left out

**Status:** fixed.

## How it showed

An independent test of the operator's tools found it.

## Cause

The command compared the disks with each other, and not with the profile's timeline. So it promised to keep heights at which members had since been told of other payments.

## Fix

The command notices a best disk that has missed the profile's timeline, if that timeline did not keep the disk's last final block. It then says what would be lost and what would stand again, and promises only the height that the earlier recovery named.

## Test

`check/cases/recover_from_a_left_out_disk_names_a_false_height.py`.

## Cost

None.

## Wrong guesses

Refusing such a disk was tried first. But an operator may choose to go back to disks that turn up, and two tests of that failed.
