# A member wrote 140 times its limit on history

**Status:** fixed.

## How it showed

An independent test of the guards found it. A member sent `set_roster` commands of 18,000 bytes, which are refused and recorded. A burst of 250 KB wrote 35.8 MB.

## Cause

`Cost::of` charged every command 96 bytes. It also left out approvals, and the reason of a rejection.

## Fix

A command is charged its encoded length if that is more than 96 bytes. Approvals are charged their length, and a reason 8 bytes.

## Test

[`refused_rosters_pass_the_limit_on_history`](../../../check/cases/refused_rosters_pass_the_limit_on_history.py).

## Cost

A rejection counts as 40 bytes instead of 32. Payments, offers and acceptances count as before.
