# K5: A wrong setting is called a failing disk

**Status:** fixed.

## How it showed

A wrong setting should stop a replica with 78, the key's name and the mend. The check of fbe429f tried about eighty, and three gave another code:

- A `genesis` that names a directory, or a `data_dir` that names a file, gives 74. The message says that the disk failed, and advises a retention that deletes history.
- One address for two of the `listen` keys gives 75, and blames another process.

systemd restarts the replica after both codes. No file is changed.

## Cause

`Config::check` looked at neither. The errors then came from the file system and from `bind`, and were classed as a failing disk and as a port that is taken.

## Fix

`Config::check` refuses all three by name. It also refuses a `data_dir` below a file, and a port that one key takes on all addresses and another on one.

## Test

`check/cases/wrong_setting_is_called_a_failing_disk.py`, and four rows of `each_mistake_names_its_key_and_its_mend` in `crates/server/src/config/tests.rs`.
