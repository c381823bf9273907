# Q9: Batches that are refused use the execution thread, and nobody pays for that

## How it showed

One member sent a real replica empty batches as fast as its budget allowed, about 7,000 a second on a crowded machine. All were refused as invalid. They took from 0.06 to 0.19 cores of the execution thread,
where the same member's reads took 0.04. Whether that delays other members' transfers was not measured.

## Cause

`Service::settle` checks the key by a look at the state before it returns the batch's error. Since [G4](bug-G4-payments-starve-reads.md) that look is charged to no budget, but the earlier charge did not slow such calls either.
They never reach the limit on a member's rate. Only its half of each `clients` thread bounds them, so more of those threads allow more. By reading, so it is for batches that the limit refuses, and for streams that are opened and closed.

## Still open

The smallest fix is to return an invalid batch's error after `screen`, with no look. With that change the case holds, but no other test was run. To cover the other calls too, the look's time could be charged to the budget for transfers.

## Test

`check/cases/invalid_batches_use_the_execution_thread.py`, which is expected to fail.
