# A logbook dropped a damaged refusal, and paid the name

**Status:** fixed. If the damage looks exactly like a torn write, the name is reported as recovered before it is sent again.

## How it showed

An independent test of the clients had a name refused and paid under a new name, and then zeroed one byte of the refusal's line. After a recovery had lost both requests, the logbook paid both names. A flipped bit in the last line did the same.

## Cause

Any bad last line, and any line with a zero byte, was taken for a torn write, and was dropped with all that followed. The ledger's checksums reveal a lost name, but nothing reveals a lost refusal.

## Fix

Both clients examine what they are about to drop. If it has a whole line that looks like a refusal, or a sound refusal with another byte for its newline, the file is damaged.
The exception is the shape that a power cut leaves: zeros from the start of a line or a sector to the end of a sector or of the file.

The first version looked for a space on each side of the `!`, and so missed a zero byte just after it. The unit test that spoils every byte found that.

Damage that has exactly the shape of a torn write, such as a file that was cut short, is still taken for one.
That has no fix. The file is then the very one that a crash leaves just before the name is first sent, and after the recovery the ledger is the same too. That name must be paid, so this one is.

## Test

[`logbook_with_a_damaged_refusal_pays_the_name.py`](../../../check/cases/logbook_with_a_damaged_refusal_pays_the_name.py), also with `--last-line`, and `a_refusal_is_dropped_only_if_a_crash_has_torn_it` in both clients.
[`logbook_that_is_cut_short_pays_a_refused_name.py`](../../../check/cases/logbook_that_is_cut_short_pays_a_refused_name.py) cuts the last line off.

## Cost

The format is unchanged. If a power cut leaves other bytes than zeros in a refusal's line, the logbook now refuses the file.
