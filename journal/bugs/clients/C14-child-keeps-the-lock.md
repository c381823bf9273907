# C14: A child process kept a closed Python logbook locked

**Status:** fixed.

## How it showed

In [random histories on real replicas](../../reviews/review-of-the-marks.md#a-later-attack-on-m3-and-c13), a thread closed a logbook and opened it again while another thread was starting a child process.
It was told that another process is using the file. No answer was wrong, and nothing was lost. A forked worker would have kept the file locked for as long as it lived.

## Cause

The lock belongs to the open file, which a child shares until it runs its program. The Python logbook only closed its own descriptor. The Rust logbook already unlocked the file.

## Fix

The process that opened the logbook now unlocks the file when it closes it, also after a failed opening or a failed write. A forked child that closes it leaves it locked.

## Test

`clients/python/tests/test_file_lock.py`.

## Cost

None.

## Review

A review found two faults in the fix, both from the file's write buffer. The file now has no buffer, and `test_file_lock.py` has a test for each.

- The fix let a child write over the next holder's names. A child that was forked between a write and its flush inherited the buffered line, and wrote it out when it closed the file. By then another logbook could have the lock, and its line was lost.
- After a write that the kernel refused, as on a full disk, `close` failed to flush again and never unlocked the file. The first test had replaced the whole write, so it missed this.

A child that closes the logbook leaves it locked, and so does a second opening that is refused. Every write after the opening holds the same thread lock as `close`, so none can follow the unlocking.

A second review found no fault in the unbuffered file. It limited the file's size to each of 0 to 329 bytes, which made a write fail in 211 runs. Each time the logbook opened again, and gave every name the same number.
