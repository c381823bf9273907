# Tests that changed with offers, events and funding

**Status:** checked by a reviewer who did not write these changes.

**Summary:** One refusal is gone by design, and four new ones are exempt from two lists of what traffic must show.

| Test | Change | Why it is as strict |
|---|---|---|
| `overdrafts` in `crates/ledger/tests/ledger/rules.rs`, and the outside check's model | They no longer expect `overdraft_in_use`. `available` is never below zero. | The rule has changed. A new test cuts a drawn overdraft. The frozen rules of 0.1.0 still refuse it. |
| `the_traffic_meets_every_rule`, and the golden log's cases | They need not show `overdraft_in_use`, `offer_expired`, `offer_accepted`, `offer_rejected` or `unknown_offer`. | A gateway gives the last four, and the simulator and `crates/cli/tests/client/offers.rs` check them. Execution gives `offer_expired` only when over 4,096 offers are due at once. |
| The simulator's check of receipts | A receipt may be of an event, and that of an answer has sealed numbers. | The event must equal the chain's. |
| The simulator's clients | They also make and answer offers, withdraw and block, which redraws every seed. | No limit or timing has changed. |
| `a_migration_carries_every_row_over` | It compares the fields of five tables, and no longer their bytes. | Its own comment asks for that once an encoding changes. Each new field must have its default. |

## The verdict

**Each is as strict as before.** The reviewer judged this from the diffs, and did not run the simulator or the outside check.

- The one deleted assertion, of `overdraft_in_use`, demanded replaced behaviour. Its successor checks that a cut stops new payments and honours a hold.
  The golden log is excused from that refusal only under rules after the first.
- The migration test still compares whole chunks byte for byte. It builds the expected bytes from the old fields, without the migration's own code.
- The check of receipts allows sealed numbers only for an answer to an offer. It compares an event with the chain's, and now compares the payment id too.
- The four new refusals that are excused were never required before.
