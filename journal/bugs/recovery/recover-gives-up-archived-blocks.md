# `recover` gave up what the archive held

**Status:** fixed for an archive that the cluster's directory lists, or that `--archive` names.

## How it showed

An independent test of the known bugs lost two disks of three. `recover --continue-from` succeeded, and dropped a payment that the archive held.

## Cause

Nothing recorded where the archive is, and the command never looked.

## Fix

The archiver lists its locations beside its profile, and `--archive` names others. `recover` reads each copy backwards, and refuses if one holds a request that the new timeline would not inherit, or cannot be read. `--without-archive` gives one copy up. A restore keeps the blocks.

## Test

`check/cases/recover_gives_up_what_the_archive_holds.py`.

## Cost

A script that recovers past its archive needs one more option, as [six tests](../../reviews/changed-tests/recoveries-name-their-losses.md) did.

## Wrong guesses

Comparing heights is not enough. The archiver's own reads add blocks that hold nothing, and an archive may end in blocks that an earlier recovery gave up.
