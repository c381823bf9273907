# A statement gave a TxId that the payment never had

**Status:** fixed.

The ledger knows a payment's id, and not its `TxId`. A camt.053 gave that id as the `TxId`, and a report did so for a row that had none. A payee that matches by `TxId` would find nothing.
The id is now in `Refs/Prtry` of a statement and in `AcctSvcrRef` of a report. Leaving it out would have left a payee no way to name a payment from CSV in a pacs.004.

The test is `statement_states_a_transaction_id_that_was_never_sent.py`.
