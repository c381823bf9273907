# Fault seed 10809 is expected to fail

[Tagged salts](tagged-salts.md) moved every seed, and one of the 20,000 now meets [H11](../../bugs/consensus/H11-leader-wakes-and-serves.md#still-open).

Its gateways hold 2 KiB and 16 transfers. A client tried one batch of six 18 times in 23 s. It was refused for load 16 times while other batches passed, and twice met a replica that was catching up.
No answer was wrong. The earlier seeds of H11 missed the deadline of 30 s, and this one goes 15 s without progress. No new fix was tried.

The seed still runs with the same faults and limits. The test demands exactly this failure of it, and none of any other seed.

A second reader confirmed the cause, and found the test as strict for every other seed. This one ends at its failure, so nothing after that is checked. The trace does not show which of the two bounds refused the batch.

The bug [has since been fixed](../../bugs/consensus/returning-batch-is-refused-for-ever.md), and the test again demands that no seed fails.
