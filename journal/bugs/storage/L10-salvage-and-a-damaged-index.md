# L10: A salvage gave up sound blocks for one bit in an index

**Status:** fixed.

## How it showed

With the snapshots lost and one bit flipped in an index, `kestrel salvage` reached 6 of 48 blocks, and `--give-up-unreachable` gave up the rest.

## Cause

A salvage and a start took any read that failed for the end of the history, whether an index was damaged or the operating system refused the read.

## Fix

Both now read through `History::read_mending`. It rebuilds a damaged segment from its blocks and tries again, and it makes a refused read an error
that stops the command.

## Test

`a_damaged_index_costs_a_salvage_no_block`, `a_damaged_index_costs_a_start_no_block`, and `a_failed_read_is_never_taken_for_the_end_of_the_history`,
which fails each read of a start and of a salvage in turn.

## Cost

A start reads the blocks that it copies from the history into the log twice.
