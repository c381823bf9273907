# A roster command erased the new addresses of voters

**Status:** fixed.

## How it showed

An independent test of the operator's tools recovered two voters at new addresses, and then added an observer. Members could no longer reach those two.

## Cause

The command rewrote all `[[observer]]` tables of the profile from the roster, and those also hold such addresses.

## Fix

It keeps a voter's table if that has the voter's key and another address.

## Test

`check/cases/roster_command_erases_the_addresses_of_moved_voters.py`.

## Cost

None.
