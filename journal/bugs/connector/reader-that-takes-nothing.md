# A reader that took nothing was never closed

**Status:** fixed.

## How it showed

A hub that was written from the manual alone met it. Eight frozen readers of a quiet stream kept their places, and a new one got 503.

## Cause

TCP's timeout counts only once the reader's buffer is full, which takes a quiet stream hours.

## Fix

The connector listens only on loopback, so the kernel can tell it how much the reader's socket holds unread. A reader that has taken nothing for a minute is closed. A proxy takes everything, so a ninth reader also displaces a follower that is a minute old.

Ending every stream after a minute would have been simpler, but would end each plain `curl -N` too.

## Test

Three tests in [`readers.rs`](../../../crates/connect/src/readers.rs), on a paused clock. The script `reader_that_takes_nothing_is_never_closed` holds, and takes over a minute.

## Cost

Each reader reads the kernel's table of sockets every ten seconds.
