# K6: A statement with two starts is called too old

**Status:** fixed.

## How it showed

The check of fbe429f asked for statements by height and time, on a cluster whose history began at height 361. One with `from_height=364` was answered. With an earlier `from_time_us` as well,
it was `too_old`, although the later bound counts and the whole period was kept. No wrong entry or balance was shown.

## Cause

`period` in `crates/server/src/service/history.rs` turned the time into a height before it compared the bounds. That fails for a time that is older than the history.
It treated a cursor in the same way, so a later page of a statement by time failed too once retention had passed that time.

## Fix

The first time is not looked up if the block at the first height, or at the cursor, is at least that late. That costs one more header for a statement that gives both.

## Test

`check/cases/statement_with_two_starts_is_too_old.py`. It asks with a first height, and with a cursor.
