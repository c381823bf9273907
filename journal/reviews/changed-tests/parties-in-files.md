# Tests that changed when messages began to carry their parties

The reasons are in [the parties in details](../../decisions/parties-in-details.md).

| Test | Change | Why it is as strict |
|---|---|---|
| `statement_states_a_transaction_id_that_was_never_sent.py` | The entry of the message must now have the `TxId` that it was sent with, where it had to have none. | The CSV row and the report must still have none, and any other `TxId` still fails. |
| `check/iso20022/test_messages.py` | The content of `SplmtryData/Envlp` is not compared with the library's copy. | No message had an envelope before. The schema allows anything there, and the test compares that content with the details. |
| The examples of `docs/offers.md` and `docs/clearing.md` | `offer make` prints `offered at`. | The whole line is still compared. |
