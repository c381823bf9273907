# G2: A candidate never finished copying a log over a thin link

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-the-election.md) of the fix for [H4](H4-no-leader-with-one-link-down.md) had a candidate copy a log of 15 MiB, with replicas in memory. At 10 Mbit/s or less the copy never ended, and at 20 Mbit/s it took 18 s.

## Cause

The candidate asked again for a piece after 1, 2 and 4 s, however long the last one had taken. Each repeat queued the same piece again and delayed the next, and after 15 s the candidate threw away all that it had.

## Fix

A piece counts against [its link's window](H7-full-links.md), and a question that finds no room is not answered. That holds for the copy in a recovery round too.

## Test

`a_long_log_is_copied_over_a_thin_link` and `no_piece_is_queued_twice_on_a_thin_link`, in `crates/replica/src/recovery/tests`.
