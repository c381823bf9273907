# A recovery voided its own order

**Status:** fixed.

## How it showed

An independent test of recovery lost the replacement of an approver with a majority of the disks. The replicas then refused the order that had recovered them, and stayed closed.

## Cause

A replica that serves copies the ledger's approvers into `approvers.toml`, even if the ledger has gone back.

## Fix

While a replica is closed, a file that has passed an order, or that lists a key unknown to the ledger, takes only the ledger's further changes. Once open, the replica takes the ledger's approvers. So `open` learns the timeline first, and then counts a replica that refuses the order but serves members.

## Test

`check/cases/recovery_voids_its_own_order.py`, and `a_closed_replica_takes_changes_of_the_approvers_but_does_not_go_back`.

## Cost

None. The operator must still make the lost change again.

## Wrong guesses

Leaving the file alone while closed is simpler, but an approver who is revoked in that time could then still open the cluster.
