# Tests that changed with the search for unclaimed payments

The reasons are in [names of files](../../decisions/names-of-files.md#commands-that-were-not-upgraded).

| Test | Change | Why it is as strict |
|---|---|---|
| `file_of_an_unupgraded_sender_is_paid_again.py` | It was expected to fail, and now holds. The ledger has rules 4 in place of 3. | Its first step is the old case. It has nine more, and a new file must be paid after each. |
