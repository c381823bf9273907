# An approver's key that nobody holds can stop every order

**Status:** partly fixed. Approvers that an earlier release registered remain unproven.

## How it showed

A review of signing found it in the code, and a script showed it. It took two approved orders: one added the key, and one made the threshold need it.

## Cause

A registration proved nothing, and the ledger counts every approver that is in force.

## Fix

The registration of an operator's key bears that key's signature. Rules 5 add an approver only by `RegisterApprover`, which carries that proof, and every replica verifies it. `init`, and the command under older rules, verify it themselves.
They also verify it for the operator's other keys, if it is there. A member's registration is unchanged, since an order can replace a member's key.

## What was tried or ruled out

| Option | Result |
|---|---|
| `order submit` demands as many signatures as the new threshold | Built earlier. The script held, but its control failed, since a sound order was refused too. |
| The new approver signs the order that adds it | Not built. It needs no new command, but the first approvers are added without an order, and `init` has none. |
| Only the command verifies the proof | Not built. A program that sends the command itself would pass. |
| Mark all approvers as unproven when rules 5 begin, until each signs an order | Not built. It would close what is left, but the state does not say which approvers are from the genesis. So every upgraded ledger would have sound orders refused, such as a threshold of three that two of its three approvers raise. |

A proof shows that the key was held, and not that it still is. A key that is lost later has the same effect, so the manual advises more approvers than the threshold.

## Test

`approver_whom_nobody_holds_stops_every_order.py` holds, and so does its control. `an_approver_must_have_signed_its_own_registration` has the rule. `approver_of_an_earlier_release_is_unproven.py` is expected to fail.
