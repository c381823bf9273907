# `recover` gave up what the archive held

**Status:** fixed. The archiver now also marks the ledger, so an archive that nothing names is asked for: see [History is given up only by name](../../decisions/history-by-name.md).

## How it showed

An independent test of the known bugs lost two disks of three. `recover --continue-from` succeeded, and dropped a payment that the archive held.

## Cause

Nothing recorded where the archive is, and the command never looked.

## Fix

The archiver lists its locations beside its profile, and `--archive` names others. `recover` reads each copy backwards, and refuses if one holds a request that the new timeline would not inherit, or cannot be read. `--without-archive` gives one copy up. A restore keeps the blocks.

## Test

`check/cases/recover_gives_up_what_the_archive_holds.py`.

## Why an archive that nothing names cannot be found

`recover_overlooks_an_archive_that_is_not_listed.py` is expected to fail. There the surviving disk stops before the archiver first runs, on another machine, and the replicas that served the archiver are lost.
Take a second history in which no archiver ever runs. The surviving disk and the operator's directory are the same in both, since `init` always makes an archiver's key.
`recover` must go on in the second, and so it goes on in the first.

An archiver that had raised the floor before that disk stopped would have left a trace, though not its location. Refusing on that trace was not attempted.

## Cost

A script that recovers past its archive needs one more option, as [six tests](../../reviews/changed-tests/recoveries-name-their-losses.md) did.

## Wrong guesses

Comparing heights is not enough. The archiver's own reads add blocks that hold nothing, and an archive may end in blocks that an earlier recovery gave up.

## A second reading of the argument

It shows only that the command cannot tell. Demanding the operator's word that there is no archive is possible. It was left out because the documented commands of 0.2.0 would then fail as typed.
