# `archive scrub` succeeded although a write had failed

**Status:** fixed.

## How it showed

An independent test of the operator's tools refused one write while an archive was moved. The command exited with 0, and the new copy lacked payments that no replica kept.

## Cause

The scrub reported only the locations whose last write had failed, and the next success cleared that.

## Fix

Each object that a repair leaves missing anywhere is remembered until it is repaired. The command names them, and the archiver counts as incomplete. That also covers a damaged copy of the right size, which a comparison of listings would pass.

## Test

`check/cases/scrub_succeeds_although_the_new_copy_lacks_blocks.py`, also with `--full-disk`.

## Cost

A scrub ends after 100 objects that it cannot repair.
