# K23: A converted logbook missed its copy after a restore

**Status:** fixed.

## How it showed

An independent test of the known bugs let two copies of a logbook of 0.1.0 each win the first number, in ledgers that two backups held. One was converted, the other's backup was restored, and the converted file paid the other's name again.

## Cause

Payments of 0.1.0 have no ids, so the checksums do not show whose they are. The bindings do, but were compared only at the conversion.

## Fix

Both clients judge the old names again in each timeline after the first, as the conversion does.

## What was tried or ruled out

Writing the judged timeline into the file would save the repeat at each opening, but a client of 0.2.0 could not read that line.

## Test

[`converted_logbook_misses_its_copy_after_a_restore.py`](../../../check/cases/converted_logbook_misses_its_copy_after_a_restore.py). The Rust client has the same change, and no test of this history.

## Cost

After a recovery or a restore, opening a converted file takes up to eight more reads. If its bindings are past retention, it needs its star and its marks, as an unconverted file does.

## What remains

An old name that a recovery lost is sent again with neither an id nor a binding. By reading, two converted copies that each won that number in a different lost ledger cannot tell whose that payment is.
