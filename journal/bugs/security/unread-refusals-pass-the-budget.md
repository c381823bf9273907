# Unread refusals held five times a member's memory budget

**Status:** fixed.

## How it showed

A check of the client port opened 128 `Submit` streams with windows of zero, and sent 16,384 batches without a signature on each. The replica grew by 700 MiB, and refused nothing.

## Cause

A batch was charged until it had a reply, and a reply only once it was encoded. In between, replies waited for the window at no charge. The lists of waiting and of unfit batches also kept their capacity.

## Fix

`Session::bytes` counts the replies with their texts, and every list by its capacity. The lists shrink as they empty.

## Test

The case `unread_refusals_pass_a_members_memory_budget`, and `a_stream_counts_its_refusals_until_they_are_sent_and_then_keeps_nothing` in `crates/admission/tests/rules.rs`. The fuzz target `port` compares the heap with the leases, and finds the planted bug `replies-are-free`.

## Cost

A member that leaves many refusals unread now loses its fullest connection, as the budget says.
