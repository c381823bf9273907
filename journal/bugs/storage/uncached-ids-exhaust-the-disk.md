# Five days of ids took more reads than an ordinary disk does

**Status:** fixed.

## How it showed

Seven replicas had [model disks](../../../experiments/model-disks/README.md) of 250 MB/s and 7,000 operations a second, and an index of five days' ids that the page cache did not hold. The cluster carried about half of the daily peak, and had not caught up a minute after the load ended.

## Cause

The manual's 4,600 reads a second were the mean of seven gateways. The busiest has a fifth of the payments, and with filters of 1 GiB every other new id takes a read, so it needs 6,500 beside the 1,100 operations of everything else. Its log then waited 17 ms for each operation, and once batches queued, so did the others'.

## Fix

The filters keep four bits for each id, as far as memory is spare, so one new id in seven takes a read. [The decision](../../decisions/disk-budget.md#the-reads) has the options.

## Test

`the_default_memory_saves_most_reads` and `filters_of_ids_grow_only_into_memory_that_nothing_else_needs`.

## Cost

At five days a replica takes up to 2 GiB more, and a start reads that much more. A ledger with under two billion ids takes no more. Release 0.4.0 reads the larger filters, and shrinks them as it sweeps.
