# A recovery that loses "approvals off" locks itself out

**Status:** open.

## How it showed

An independent test of the fixes to recovery found it.

## Cause

`Signers::write` amends only a file that exists. With none, a closed replica writes the ledger's old approvers, and refuses its own signing key. `recover` waits out its timeout and says that the cluster does not serve. Opening takes an order of the former approvers, who may have discarded their keys.

## Fix

None has been tried. This is the proposal. A closed replica that has obeyed an order writes no file where there is none, unless the ledger's approvers change.

## Test

`check/cases/recovery_that_brings_approvals_back_stays_closed.py`, which is expected to fail.
