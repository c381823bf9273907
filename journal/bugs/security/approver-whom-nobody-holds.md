# An approver's key that nobody holds can stop every order

**Status:** open.

## How it showed

A review of signing found it in the code, and a script now shows it. It takes two approved orders: one adds the key, and one makes the threshold need it.

## Cause

A registration proves nothing, and the ledger counts every approver that is in force.

## Fix

None was made. A signature in each registration would refuse those that 0.2.0 prints, and the `RegisterKey` that its programs send. To count only approvers that have signed some order needs a new field in each key's row, and would refuse the first `policy require-signatures`, which no approver signs.

## Test

`check/cases/approver_whom_nobody_holds_stops_every_order.py`, which is expected to fail.
