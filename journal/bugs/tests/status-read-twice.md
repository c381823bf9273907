# A test read the status twice, and expected the same answer

**Status:** fixed.

`blocks_that_every_replica_lacks_are_called_lost_until_the_floor_passes_them` failed once on three busy cores. It waited until `kestrel status` named lost blocks, and then looked for the advice in a second run.
A replica began to catch up just then, and the second run named no loss. That this was the reason is inferred from the replica's log.

The test now checks the exit code and the advice of the run that named the loss. Its faults and demands are unchanged.
A second reader found it as strict, except that a report which flickers now passes.
