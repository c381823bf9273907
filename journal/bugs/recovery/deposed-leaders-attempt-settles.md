# A recovery settles an attempt whose repeat was refused

**Status:** stated limit. `recover` lists each uncertified request that it executes: see [History is given up only by name](../../decisions/history-by-name.md).

## How it showed

A reading of the runbook found it, and a script now shows it.

## Cause

A leader orders a payment just after it is cut off. The next leader refuses the member's second attempt. The disks that know of the refusal are lost, and the first leader's log is the best that is left.

## Fix

There is none. Suppose instead that the others had got that block, acknowledged the payment, and then been lost. Every disk that is left is the same, byte for byte, and the recovery must keep the payment. So it is wrong in one of the two histories, and it chooses not to lose acknowledged payments.

An observer or an archive may tell them apart, and `recover` already stops while either holds more than the disks. Otherwise each member must look up what it was told above the recovery's height, as the runbook says.

## Test

`check/cases/recovery_settles_a_deposed_leaders_attempt_that_was_refused.py`, which is expected to fail.
