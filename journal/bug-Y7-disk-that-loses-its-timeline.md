# Y7: After a recovery, a disk that lost its log and its file `timeline` was refused

## How it showed

A storm (`--seed 4704 --retaining 3 --disasters 0.2`) ran `kestrel recover`, and later deleted one replica's log and emptied its file `timeline`. The replica exited
with 78 at every start, and said that its own snapshot was of another timeline. Renaming its data directory is a way out. Either loss alone is mended.

## Cause

Only those two files record the timeline ([H10](bug-H10-honest-disk-refused-after-recover.md)). Without them `crates/node/src/boot.rs` assumes the first timeline, which
does not admit the files of a later one.

## Fix

None yet. A start could take files of a later timeline as proof that the log has lost records, and learn the timeline from its peers.

## Test

`disk_that_loses_its_timeline_is_refused.py` in `check/cases` is expected to fail.

## Still open

All of it.
