# A stolen gateway can lie about what its history holds

**Status:** open.

## How it showed

The manual lists it. A stolen replica can let a return exceed its payment, or have one refused. It can have an id paid twice if the member signs it again after the ledger's table has forgotten it. That takes a minute under rules 2, and 16 to 33 million ids under rules 3.

## Cause

Execution does not read the history. It believes what the gateway says that it found there.

## Fix

None was made. Voters would have to search their own histories before they vote, which changes the protocol and makes a vote wait for a disk.

The archiver and `audit` cannot cheaply notice a repeat either. They execute with the ledger's table, so they would need a second index of every id beyond it. An audit checks each span between snapshots by itself. An honest gateway also pays an id again if it is past retention and has a new number, or a later `since`, so a repeat alone is no evidence of a lie.

## Test

`a_gateways_false_evidence_lets_no_return_exceed_its_payment`, which is expected to fail. `under_rules_3_an_id_is_remembered_whatever_its_age_and_its_number` shows that a lie about an id in the table has no effect.
