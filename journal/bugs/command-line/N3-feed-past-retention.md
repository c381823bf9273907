# N3: `kestrel feed` without a cursor failed once the history's start was gone

**Status:** fixed.

## How it showed

After retention had dropped any block, or after a restore from a `--recent` backup, the command exited with 1 and said "too old". That was true, but it did not say where the history begins.

## Cause

The command started at the beginning of the log, and had no way to ask where the history begins.

## Fix

A feed without a cursor can ask to start at the earliest block that is retained, as a statement without bounds does. The command does that, and says so if earlier blocks are gone
(`first_height` with `--json`). A cursor that is past retention still fails as too old, since its reader would otherwise miss payments.

## Test

`the_feed_command_starts_where_the_history_does`, in `crates/cli/tests/backup.rs`.

## Cost

`FeedRequest` has one more field, `from_earliest`, and the command makes one more call.
