# An old name that a recovery had lost was told of another name's payment

**Status:** fixed.

## How it showed

The logbook's random stories found it once they drew files of release 0.1.0, and it repeated on a real replica with the Python client.
A restore lost an old name's payment. Another file paid a different name under that number, with an equal transfer, and the operator retired the client number. The converted file was then told that its name had settled.

## Cause

A name that 0.1.0 paid is sent with no id, so the ledger compares only its number and its transfer. The logbook's check of the checksums usually stops it first.
But a retirement hides those, and the other file may also pay just after the check.

## Fix

After a recovery, both clients look such a payment up before they report it, unless the check had shown its number as used. A payment with an id is another name's, and the logbook then says that it is behind.

## Test

`an_old_name_that_a_restore_lost_is_not_told_of_another_names_payment` in Rust, and `test_a_lost_old_name_is_not_told_of_the_payment_that_took_its_number` in Python.

## Cost

One read for each such name. If the floor or another recovery takes the payment before that read, even a sole holder is told that it is behind.
