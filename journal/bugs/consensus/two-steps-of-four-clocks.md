# Two steps of four clocks stopped payments

**Status:** fixed.

## How it showed

An independent test of the fixes to time stepped four clocks by 13 hours twice. Payments stopped, although they go on after one step of 26 hours.

## Cause

Clocks were overruled only if one step was over a day, but steps now add up.

## Fix

Their sum is overruled on the same terms.

## Test

`check/cases/two_steps_of_four_clocks_stop_payments.py`.

## Cost

None.
