# The operator's full key could bar a funding

**Status:** fixed under rules 3. Rules 2 [end by themselves](../../decisions/end-of-rules-2.md).

## How it showed

An independent test of the guards sent a transfer under the id that the next funding's reference would give. The approved order was a conflict, with a note that the funding was already decided.

## Cause

All requests of the operator's shared one space of ids, and a funding's id can be guessed. The note did not check what had used the id.

## Fix

The ledger's table keeps the ids of the operator's other requests apart, and an issue looks at none of them. The gateway's search passes over them too, in blocks of rules 3. An id that was used under rules 2 stays used for every request.
The clients' `payment` gives the issue if an id has both, and the note appears only for a funding. The cost is that one id of the operator's can name a payment and a later issue.

## What was tried or ruled out

Another derivation of a funding's id would pay the fundings of 0.2.0 again, and could still be guessed. Denying the operator all ids that are made from names would stop its logbooks and its files.

## Test

[`full_key_bars_a_funding_it_has_not_seen`](../../../check/cases/full_key_bars_a_funding_it_has_not_seen.py), [`funding_that_shares_its_id_is_paid_once`](../../../check/cases/funding_that_shares_its_id_is_paid_once.py), `only_an_issue_takes_an_id_from_an_issue`.
