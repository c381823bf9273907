# A recovery that loses "approvals off" locks itself out

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it.

## Cause

`Signers::write` amends only a file that exists. With none, a closed replica writes the ledger's old approvers, and refuses its own signing key. `recover` waits out its timeout and says that the cluster does not serve. Opening takes an order of the former approvers, who may have discarded their keys.

## Fix

A replica that its own key closes records that in the file `closed-without-approvers`. Until it is opened, it writes no `approvers.toml` unless the ledger's approvers change. `open` counts a replica that then demands an order, but serves members.

## Test

`check/cases/recovery_that_brings_approvals_back_stays_closed.py`.

## Cost

One more file while the replica is closed. To turn approvals off again still takes the former approvers.

## Wrong guesses

The first proposal kept that fact in memory. A restart between `recover` and `open` would have brought the bug back.
