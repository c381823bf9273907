# G5: A stray file in `/dev/shm` stops `status` and `recover`

## How it showed

A review of the fix for [K5](bug-K5-wrong-setting-is-called-a-failing-disk.md) made an empty file on the operator's machine, under the default name of a replica's `witness_dir`. Any user can do that.
`kestrel status --dir` and `kestrel recover` then refused to run, and blamed a setting that was sound. No file is changed, and removing the stray one helps.

## Cause

Both commands load copies of the replicas' settings. Since K5, `Config::check` looks at the paths in them, on whichever machine it runs.

## Still open

No fix has been tried. The smallest is to leave `witness_dir` out of that check, since a start refuses such a file by name in `open_witness_dir`.

Two mistakes of K5's kind also remain. A `data_dir` that is a device gives 74, and one port on both `[::]` and `127.0.0.1` gives 75.

## Test

`check/cases/file_in_shared_memory_stops_recover.py`, which is expected to fail.
