# N3: `kestrel feed` without a cursor fails once the history's start is gone

## How it showed

After retention has dropped any block, or after a restore from a `--recent` backup, the command exits with 1 and says "too old". That is true, but it does not say where the history begins.

## Cause

The command starts at the beginning of the log, and the Rust client's `Error::TooOld` drops the replica's detail, which names the height.

## Still open

No fix has been tried. `--cursor` with a later height, and `--follow`, both work. `the_feed_command_starts_where_the_history_does`, in `crates/cli/tests/backup.rs`, is expected to fail.
