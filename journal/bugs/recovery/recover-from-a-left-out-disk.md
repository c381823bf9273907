# `recover` named a false height for a disk that an earlier recovery had left out

**Status:** fixed.

## How it showed

An independent test of the operator's tools found it.

## Cause

The command compared the disks with each other, and not with the profile's timeline. So it promised to keep heights at which members had since been told of other payments.

## Fix

It refuses a best disk that has missed the profile's timeline, if that timeline did not keep the disk's last final block. `restore` takes such a disk, warns, and makes a new cluster.

## Test

`check/cases/recover_from_a_left_out_disk_names_a_false_height.py`.

## Cost

None.
