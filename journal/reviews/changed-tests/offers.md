# Tests that changed with offers, events and funding

**Status:** open. Somebody who did not write these changes has yet to check them.

**Summary:** One refusal is gone by design, and four new ones are exempt from two lists of what traffic must show.

| Test | Change | Why it is as strict |
|---|---|---|
| `overdrafts` in `crates/ledger/tests/ledger/rules.rs`, and the outside check's model | They no longer expect `overdraft_in_use`. `available` is never below zero. | The rule has changed. A new test cuts a drawn overdraft. The frozen rules of 0.1.0 still refuse it. |
| `the_traffic_meets_every_rule`, and the golden log's cases | They need not show `overdraft_in_use`, `offer_expired`, `offer_accepted`, `offer_rejected` or `unknown_offer`. | A gateway gives the last four, and the simulator and `crates/cli/tests/client/offers.rs` check them. Execution gives `offer_expired` only when over 4,096 offers are due at once. |
| The simulator's check of receipts | A receipt may be of an event, and that of an answer has sealed numbers. | The event must equal the chain's. |
| The simulator's clients | They also make and answer offers, withdraw and block, which redraws every seed. | No limit or timing has changed. |
| `a_migration_carries_every_row_over` | It compares the fields of five tables, and no longer their bytes. | Its own comment asks for that once an encoding changes. Each new field must have its default. |
