# A withdrawal under `--seq 0` was paid twice

**Status:** fixed.

## How it showed

An independent test of the clients ran `withdraw` and `account issue` with a reference, `--client 7` and `--seq 0`, and repeated them past retention. The money moved twice, although a number holds for ever.

## Cause

These commands make a payment id from the reference. On the wire, a `seq` of 0 beside an id means that the request has no number. So the number was dropped in silence.

## Fix

A command refuses `--seq 0` whenever its request will have a payment id, whether the user gave that id or the command made it. Without an id, 0 is still a number.

## Test

[`withdrawal_under_seq_zero_is_paid_twice.py`](../../../check/cases/withdrawal_under_seq_zero_is_paid_twice.py) and `an_issue_needs_a_name_and_is_paid_once_under_it`.

## Cost

A script that counts such commands from 0 must count from 1.
