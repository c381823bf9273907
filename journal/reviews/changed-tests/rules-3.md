# Tests changed for the verdicts of rules 3

A second reader found these as strict, with two exceptions that are not yet mended. Only 1,000 plain seeds now reach the forgetting of ids, where all did, and `kestrel-lab sim` cannot replay those. And `the_operator_releases_a_members_longest_holds` no longer checks the immediate release of rules 2.

Under rules 3 [the table of ids forgets only when it is full](../../bugs/retention/numbered-id-paid-again.md). That would hide every fault of the gateway's search, so those tests keep a ledger of rules 2.

| Test | Change | Why |
|---|---|---|
| Each case that waits for the table to forget | It runs under rules 2 as well, as `NAME@2`. | Only there does it reach its trigger. |
| `Desk.forget_history` and `outlast_the_table_of_ids` | They send two new ids for each request so far, in place of one id and of twenty. Both wait 70 s, where the second waited 90. | A new row displaces only one old row, so a fixed count could leave the id in the table. |
| `an_id_is_paid_once_after_the_ledger_has_forgotten_it`, `an_offer_past_retention_keeps_its_id_while_it_is_open_or_its_end_is_retained`, the last row of `a_search_counts_only_until_its_payment_settles`, and the ledger's tests of forgetting | They name rules 2. The comparison with the model runs under both versions. | They need a table that forgets. |
| The simulator | A thousand seeds also run from rules 2, and their upgrades activate rules 3. | Its other seeds no longer forget ids. |

Other verdicts changed with these tests.

| Test | Change | Why |
|---|---|---|
| `the_operator_releases_a_members_longest_holds` | It checks at once that a released hold is gone, and the money held one block later. | [The next block frees it](../../bugs/server/released-hold-is-in-no-feed.md). |
| The outside check's model | A released hold expires in the next block and is listed no more. An acceptance cancels a suspended payer's offer. | Those are the documented rules 3. |
