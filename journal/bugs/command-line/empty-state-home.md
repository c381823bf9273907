# An empty `XDG_STATE_HOME` hid an unfinished payment

**Status:** fixed.

## How it showed

An independent test of the clients read in the code that the records would then lie in the working directory. A repeat from another directory paid again.

## Cause

An empty variable counted as a path.

## Fix

It counts as unset.

## Test

`check/cases/empty_state_home_hides_an_unfinished_payment.py`.

## Cost

None.
