# A1: The Python client sent a request whose sequence number was `None` under number 0

## How it showed

An application called `submit(7, None, transfer)` twice, as it would for two equal payments whose rows in its database have no number. Both calls
said "settled", and one payment was made.

## Cause

`wire_request` in `clients/python/src/kestrel/model.py` passes the number to a protobuf constructor, which reads `None` as a field that is not set, and so as zero.
The client number is checked, but the sequence number is not. An amount or a payee of `None` becomes zero in the same way, and uses up its number on a refusal.
By reading, `status` and `next_seq` answer about number 0 too.

## Fix

Not yet fixed. `operator.index` on each of these would raise before anything is sent.

## Test

`python_sends_none_as_number_zero.py` in `check/cases` is expected to fail.
