# A hash, or a return with no claims, repeated what a connector had sent

**Status:** partly fixed. A hash with a sequence number, one with no `since` past retention, and a race before rules 5 can still pay twice.

## How it showed

The checks of [the aliases](../../reviews/check-of-aliases-and-recoveries.md) found that `--id` with a text's hash paid again what an earlier release had paid under that text, in either order. So did a return or a recall by a client that makes no claims. A connector of 0.4.0 also answered 409 for an instruction that one of this release had claimed, and two ways that raced could bar each other.

## Cause

Only claims linked an instruction's ids, and these senders make none. The rule that stood in for them knew only texts that were paid under rules 5, and could not tell a claim from a payment.

## Fix

[The gateway searches the history](../../decisions/aliases.md#without-claims) for the instruction's other ids, and refuses where it cannot know. From rules 5 on [one rule](../../decisions/aliases.md#one-rule-for-the-ledger) stops the races.

An independent test of that fix found four faults:

| Finding | Cause | Now |
|---|---|---|
| A gateway with a new disk paid a hash again while it copied the history | "No old files since the opening" also covered the blocks that it lacked | Only an unbroken run of blocks that it has indexed counts, so it answers `history_missing` |
| After a million texts, every new file of 0.4.0's command was too old | The marks had no room, and those files always name the floor as their `since` | They are compared with the marks that are left, and are otherwise paid, as 0.4.0 would |
| A hash with `--currency` repeated a message of 0.3.0's | It looked like one of that release's own rows | The command and the libraries send it under client 2^53 - 6 |
| A hash as the `id` of CSV or JSON repeated 0.4.0's text | Every row of this release was taken to have made its claims | Such a row has that client too |

## Cost

- The first hash of a member after a gateway's start waits for a reading of that member's history since `since`. From before rules 5 that is every block that concerns it. With 300,000 payments of 0.4.0's connector (47 MB) the first command took 0.96 s, and later ones 0.02 s, as with a UUID. That is one run on a busy machine. With 1.1 million payments without details, and their claims, the first file of 0.4.0's took 11 s.
- A return or a recall takes up to five more lookups at its gateway, and one more row of the ledger's table. So does each claim take a row. A library's return under a text takes one more trip.
- An equal instalment beside an earlier release's payment without details is a conflict, until it has a later `since`, a UUID or its text.

## What is left

| Case | What was considered |
|---|---|
| The hash has a sequence number | A logbook's ids are hashes with numbers too, and nothing tells them apart. They would wait for the reading, and a conflict by likeness would leave a gap in their numbers |
| It has no `since`, and the old payment is past retention | Refusing would stop every program that pays under hashes with no `since` once the floor rises, which 0.4.0 allows. The state does not say whether the ledger ever ran earlier rules |
| A message with a `UETR` and no details comes second | Only a search by reference finds the claim of its `TxId`, which every row with a UUID would then pay for |
| CSV of an earlier release meets a message of one without details | Their rows under different ids are mostly different payments, and those commands have no way to say so |
| The old payment had no details, and is in a block of rules 5 that every replica has lost | Waiting would stop every hash on a ledger that never had an earlier release |
| A file's return or recall has a hash for its name | It is sent under a message's id, and only a claim shows the hash. The gateway would have to search for that claim too |
| A race, or a gateway that lags | The table can stop that only under rules 5, and only by the text. A likeness there could not heed `since` |

## Test

[`bare_hash_repeats_what_was_paid_before_the_upgrade`](../../../check/cases/bare_hash_repeats_what_was_paid_before_the_upgrade.py), [`bare_hash_repeats_what_an_earlier_release_paid`](../../../check/cases/bare_hash_repeats_what_an_earlier_release_paid.py), [`return_with_no_claims_repeats_a_connectors`](../../../check/cases/return_with_no_claims_repeats_a_connectors.py) and [`old_connector_calls_what_a_new_one_pays_a_conflict`](../../../check/cases/old_connector_calls_what_a_new_one_pays_a_conflict.py) hold. `crates/node/tests/workers/rivals.rs` counts the search's work, and shows a gap and a lack of room.
[`rebuilt_gateway_pays_a_hash_that_0_4_paid`](../../../check/cases/rebuilt_gateway_pays_a_hash_that_0_4_paid.py), [`hash_with_a_currency_repeats_an_earlier_releases_message`](../../../check/cases/hash_with_a_currency_repeats_an_earlier_releases_message.py) and [`hash_in_a_file_repeats_what_0_4_paid`](../../../check/cases/hash_in_a_file_repeats_what_0_4_paid.py) hold.
[`bare_hash_escapes_the_gateways_search`](../../../check/cases/bare_hash_escapes_the_gateways_search.py) is expected to fail.
