# A repeat paid again while the first command had no terminal

**Status:** fixed.

## How it showed

An independent test of the clients and files hung up on a transfer that waited, and repeated it at once.

## Cause

The first command kept its record locked, so the repeat counted as another payment.

## Fix

A hangup releases the lock.

## Test

`check/cases/repeat_beside_a_command_without_a_terminal_pays_again.py`.

## Cost

None.
