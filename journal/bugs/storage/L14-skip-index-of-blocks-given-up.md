# L14: A skip index was finished from blocks that had been given up

**Status:** fixed.

## How it showed

Blocks were set aside while a skip index over them was being written. Other blocks then became final at those heights, and a settled request
among them was not found.

## Cause

Setting blocks aside removed the finished skip indexes over them, but not the unfinished ones, which had the old files open.

## Fix

It now drops every unfinished skip index too. Those that are still due are begun again.

## Test

`a_skip_index_is_not_finished_from_blocks_that_were_set_aside`.

## Cost

None.
