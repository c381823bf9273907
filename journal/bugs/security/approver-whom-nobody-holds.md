# An approver's key that nobody holds can stop every order

**Status:** open.

## How it showed

A review of signing found it in the code, and a script now shows it. It takes two approved orders: one adds the key, and one makes the threshold need it.

## Cause

A registration proves nothing, and the ledger counts every approver that is in force.

## Fix

None was made. A signature in each registration would refuse those that 0.2.0 prints, and the `RegisterKey` that its programs send. To count only approvers that have signed some order needs a new field in each key's row, and would refuse the first `policy require-signatures`, which no approver signs.

The order could be its own proof, if it had to bear as many signatures of approvers who stay as the threshold after it. That refuses orders which 0.2.0 documents. With two of three, two approvers could no longer raise the threshold to three, as in `settled_request_is_reported_as_forbidden.py --order`. Nor could an approver's signature count towards its own revocation, as in `a_recovery_takes_the_present_approvers_order_and_no_replicas_key`. The state does not say which approvers are from the genesis, so those cannot be exempted. The first policy would still be unproven.

## What was tried

`order submit` was made to demand as many signatures as the new threshold. The script then held, but its control failed, since a sound order was refused too. The change was left out.

## Test

`check/cases/approver_whom_nobody_holds_stops_every_order.py`, which is expected to fail.
