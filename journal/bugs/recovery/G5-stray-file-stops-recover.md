# G5: A stray file in `/dev/shm` stops `status` and `recover`

**Status:** fixed.

## How it showed

A review of the fix for [K5](../server/K5-wrong-setting-is-called-a-failing-disk.md) made an empty file on the operator's machine, under the default name of a replica's `witness_dir`. Any user can do that.
`kestrel status --dir` and `kestrel recover` then refused to run, and blamed a setting that was sound. No file is changed, and removing the stray one helps.

## Cause

Both commands load copies of the replicas' settings. Since K5, `Config::check` looks at the paths in them, on whichever machine it runs.

## Fix

That check leaves out `witness_dir`, since a start refuses such a file by name in `open_witness_dir`. It now also refuses a `data_dir` that is a device, which the review saw give 74.

One port on both `[::]` and `127.0.0.1` still gives 75, with the key's name. Whether those two clash depends on the system's settings, so only the start can tell.

## Test

`check/cases/file_in_shared_memory_stops_recover.py`.
