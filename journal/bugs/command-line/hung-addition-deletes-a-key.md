# A hung `member keys add` deleted a key that was in force

**Status:** fixed.

## How it showed

An independent test of the operator's tools paused the command, repeated it with the same `--out`, and let the first run go on.

## Cause

The first run deleted its new file after any refusal. Here `key_exists` meant that the repeat had added that very key.

## Fix

The file stays after `key_exists`. If another key took the id, the file is merely useless.

## Test

`check/cases/second_run_of_a_key_addition_loses_the_keys_file.py`.
