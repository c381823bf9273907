# A followed feed that ended before its first entry gave no cursor

**Status:** fixed.

## How it showed

In an independent test of the clients, `kestrel feed --follow` met an outage and exited. It had printed no cursor, so its next run would miss what arrived in between.

## Cause

It printed a cursor only with a page that was not empty.

## Fix

Without `--cursor`, it first writes its starting cursor to standard error. Standard output is unchanged, so no reader meets an empty page.

## Test

[`followed_feed_ends_without_a_cursor.py`](../../../check/cases/followed_feed_ends_without_a_cursor.py).

## Cost

One more line on standard error.
