# A device that was mounted again lacked blocks unnoticed

**Status:** fixed.

## How it showed

An independent test of the known bugs and leads took a device away for a while. Ten flushes after its return it lacked a payment, and `status` said healthy.

## Cause

Between comparisons of the listings, the archiver looked only for the small records, which that device had.

## Fix

At each flush interval the archiver also looks in every copy for the objects that it has written since its last look, and for the eight before. Looking for the last pack alone would not do, since that may have been written after the return.

## Test

`check/cases/remounted_archive_copy_lacks_blocks_unnoticed.py`.

## Cost

A few more listings of each copy every ten seconds. An object store needs one call for each thousand packs in the newest directory.
