# Tests changed for the names of payments

| Test | Change | Why |
|---|---|---|
| `parties_reach_the_payee.py`, `test_json_does_not_pass_on_a_false_payee` | They demand that a false creditor's account is left out, and that the ledger's account is given beside it. | They demanded that the ledger's number or another IBAN take its place, which is [the bug](../../bugs/connector/another-iban.md). |
| `a_command_pays_once_under_any_since_and_only_if_the_history_reaches_back_to_it` | Its return names the payer. | Past retention, an id that is no UETR [needs that](../../bugs/connector/answer-past-retention.md). The test is about `--since`, and no longer covers a return with no payer. `answer_past_retention_reaches_another_banks_payment.py` covers its refusal. |
| `Connector.events` in `check/connector/banks.py` | It treats a `cursor` event as it does a bare id. | That event is [new](../../bugs/connector/cursor-now.md). It demands that a stream with `follow=false` has none. |
| `missing_history.rs` | Its proxy takes a filter, so that other tests can use it. | It refuses the same calls as before. |
| `test_bad_input_is_refused_with_its_cause` | An array's unreadable instruction gets `invalid`, and has no sound one beside it. | It demanded 400 for the whole array, which is [the bug](../../bugs/connector/one-wrong-instruction-stops-an-array.md). |

An independent reading found these as strict as before, once `banks.py` had that demand.
