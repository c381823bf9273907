# A1: The Python client sent a request whose sequence number was `None` under number 0

**Status:** fixed.

## How it showed

An application called `submit(7, None, transfer)` twice, as it would for two equal payments whose rows in its database have no number. Both calls
said "settled", and one payment was made.

## Cause

`wire_request` in `clients/python/src/kestrel/model.py` passes the number to a protobuf constructor, which reads `None` as a field that is not set, and so as zero.
The client number is checked, but the sequence number is not. An amount or a payee of `None` becomes zero in the same way, and uses up its number on a refusal.
`status`, `next_seq` and the other reads asked about number 0 too.

## Fix

Every required number of every call must now be an integer: client and sequence numbers, accounts, amounts, the ids and lifetimes of holds, and places. `None`, a bool, a float or a string
raises `TypeError` before anything is sent. The minimal client parses its numbers from text, and the Rust client's are typed, so neither had the bug.

## Test

`python_sends_none_as_number_zero.py` in `check/cases`, and `clients/python/tests/test_numbers.py`.
