# A crowd's large batches shut light members out

**Status:** fixed.

## How it showed

In a check under overload, a hundred members sent batches of 520 KiB. One transfer of another member waited 7 to 13 s, and equal heavy members made from 512 to 8,448 payments each.

## Cause

Any member could take a whole batch while one byte of the gateway's 32 MiB was free. Nothing ordered those that waited, so freed memory went to the member that had freed it.

## Fix

[A reserve for light members, and weighted fair queueing for the rest](../../decisions/shares-of-a-gateway.md).

## Test

`crates/admission/tests/memory.rs`. The script `large_batches_of_a_crowd_shut_light_members_out` judges by a clock, and so is not among the cases. In it the light members now wait up to 0.09 s, and the heavy ones make from 4,864 to 5,632 payments.

## Cost

Heavy members together have 24 MiB in flight, where they had 32 and a batch.
