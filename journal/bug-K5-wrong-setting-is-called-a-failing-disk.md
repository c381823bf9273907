# K5: A wrong setting is called a failing disk

## How it showed

A wrong setting should stop a replica with 78, the key's name and the mend. The check of fbe429f tried about eighty, and three gave another code:

- A `genesis` that names a directory, or a `data_dir` that names a file, gives 74. The message says that the disk failed, and advises a retention that deletes history.
- One address for two of the `listen` keys gives 75, and blames another process.

systemd restarts the replica after both codes. No file is changed.

## Cause

`Config::check` looks at neither. The errors then come from the file system and from `bind`, and are classed as a failing disk and as a port that is taken.

## Still open

No fix has been tried.

## Test

`check/cases/wrong_setting_is_called_a_failing_disk.py`, which is expected to fail.
