# L2: After a failed sync of the history, the next reboot lost final blocks

**Status:** fixed.

## How it showed

One sync of the history failed on each replica. Each exited, was started again and served. At the next reboot the outcomes of 98 of 98 payments
were gone from all seven.

## Cause

After a failed sync Linux keeps the pages and marks them clean. The next start read the blocks from those pages, and its own sync wrote nothing.
The simulated disk kept such pages dirty, so no test could find this.

## Fix

A start writes every unsealed segment again before it syncs it. A failed sync of the simulated disk now drops the writes that it covered.

The other files were already safe. The log writes its last write again, and so does a resumed snapshot its draft. An index, a tail, a snapshot and
each small file get their names only after a sync has succeeded, and are otherwise made anew.

## Test

`blocks_whose_sync_failed_are_durable_after_the_next_start` in the store, and `a_failed_sync_anywhere_loses_nothing_at_a_later_power_cut`, which
does the same to a whole node. With the fix undone, ordinary seeds of the cluster's simulation still pass, but a fifth of [the `failed-syncs` seeds](../../decisions/simulator.md#harder-seeds) fail.

## Cost

A start writes the unsealed segments that it reads: usually one, and at most three, of up to 32 MiB each.
