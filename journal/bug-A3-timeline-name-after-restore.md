# A3: A restore lost payments, and the timeline kept its name

## How it showed

`ledger.proto` says of `GetClientResponse.timeline`: "If two linearizable reads give the same name, nothing that was acknowledged between them has been lost."
A read before a restore and one after it both gave the name 0, and a payment that was acknowledged between them was gone.

The shipped logbooks do not rely on this, since a restored cluster needs a new profile, and they check their file whenever it is opened. A client that saves the name does.

## Cause

The name is the timeline's first term (`Service::timeline` in `crates/server/src/service/state.rs`). That is 0 in every cluster that has not been recovered.
Cursors had the same flaw ([X4](bug-X4-cursor-after-restore.md)).

## Fix

Not yet fixed. A restored cluster could take the name from its id too, both here and where it checks `Batch.timeline`.

## Test

`restore_keeps_the_timelines_name.py` in `check/cases` is expected to fail.
