# Thousands of repeated offers never got an answer

**Status:** fixed.

## How it showed

A check with the gateway 20 ms away found it. Of 8,000 repeats after a restart, under 50 were answered in 130 s.

## Cause

Each took three searches, and went to the back of one queue for each. All advanced in step, and all were given up together.

## Fix

At most 16 runs look up earlier attempts at once, and each keeps its turn until it is answered. JSON no longer makes the third search, whose warning it never showed. All 8,000 are now answered in 54 s.

## Test

`repeated_offers_are_looked_up_a_few_at_a_time` in [`inbox.rs`](../../../crates/cli/tests/client/inbox.rs). The script `repeats_of_many_offers_never_get_an_answer` holds, and judges by a clock.

## Cost

None.
