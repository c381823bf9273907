# Q9: Batches that are refused use the execution thread, and nobody pays for that

**Status:** fixed.

## How it showed

One member sent a real replica empty batches as fast as its budget allowed, about 7,000 a second on a crowded machine. All were refused as invalid. They took from 0.06 to 0.19 cores of the execution thread,
where the same member's reads took 0.04. Whether that delays other members' transfers was not measured.

## Cause

`Service::settle` checks the key by a look at the state before it returns the batch's error. Since [G4](G4-payments-starve-reads.md) that look is charged to no budget, but the earlier charge did not slow such calls either.
They never reach the limit on a member's rate. Only its half of each `clients` thread bounds them, so more of those threads allow more. By reading, so it is for batches that the limit refuses, and for streams that are opened and closed.

## Fix

An invalid batch gets its error once its key has been screened, with no look at the state.

A valid call still made one look, whether or not a limit then refused it. That was [Q10](Q10-valid-refused-batches-use-execution.md).

## Test

`check/cases/invalid_batches_use_the_execution_thread.py`.

## Cost

For up to 0.1 s after its revocation, a key that is in use is told `invalid` of an invalid batch, where it was told `unauthenticated`. That error speaks only of the batch.
