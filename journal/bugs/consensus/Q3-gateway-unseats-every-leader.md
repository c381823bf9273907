# Q3: One faulty gateway unseated one leader after another

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-link-windows.md) of the fix for [H1](H1-leader-behind-a-black-hole.md) found this in the timed simulation. A gateway whose large packets were lost unseated leaders at 23, 65, 147 and 310 s.
Each time doubled the wait, so a leader that then really was blocked stayed for 80 s or more, and not for 5.

## Cause

`Forwarder::count_stalls` took a batch that was abandoned, or a barrier that was replaced, for one that had got through.

## Fix

Only an acknowledgement ends a gateway's count of the leaders that have not heard it.

## Test

`a_gateway_that_is_at_fault_itself_unseats_one_leader_at_most_although_its_members_leave` and `a_gateway_that_is_at_fault_itself_does_not_prolong_the_stall_behind_a_blocked_leader`, among the scenarios.
