# A blank scheme sent a return to another bank's payment

**Status:** fixed.

## How it showed

A check of the connector on real processes found it. A payer wrote member 1 as its `DbtrAgt`, with a `ClrSysId` of one space. The return that repeated this agent undid member 1's payment.

## Cause

The writer took any `ClrSysId` for another scheme, and the reader took a blank one for none.

## Fix

An agent is dropped if any of its names may be read as another member's. One that does not show the payer gets the payer's id beside its own name, which the reader takes unless the rest of the agent names another member. A statement does not know the payer, so it drops a member's name that the directory does not bear out.

## Test

[`blank_scheme_sends_an_answer_to_another_banks_payment`](../../../check/cases/blank_scheme_sends_an_answer_to_another_banks_payment.py). The property test [`whatever_the_connector_writes_leads_back_to_its_payment`](../../../check/cases/whatever_the_connector_writes_leads_back_to_its_payment.py) guards the whole class.

## Cost

A statement leaves the debtor's bank to `SplmtryData` if neither the directory nor the ledger's BICs list the paying account.
