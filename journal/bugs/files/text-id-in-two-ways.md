# One text id was paid by the connector, and again by CSV or a library

**Status:** partly fixed. What remains needs both a program from before 0.5.0 and an id that is given only as a hash.

## How it showed

An audit of the known issues found it. An invoice number as the id of JSON, and then of CSV or `payment_id_of`, paid twice.

## Cause

JSON and ISO 20022 hash a text with a prefix, and the other ways hash it bare.

## Fix

Each way claims its [aliases](../../decisions/aliases.md) before it pays. The libraries at first only looked them up, which did not stop an earlier connector that came second. From rules 5 on, the ledger makes the claim that release 0.4.0 does not. A lookup of a claimed id is a conflict, and no longer a refusal.

## Test

[`text_id_is_paid_by_the_connector_and_again_by_a_file`](../../../check/cases/text_id_is_paid_by_the_connector_and_again_by_a_file.py), and [`one_instruction_is_sent_once_by_every_pair_of_ways`](../../../check/cases/one_instruction_is_sent_once_by_every_pair_of_ways.py), whose 425 pairs showed 158 faults with the programs of 0.4.0. `client/aliases.rs` has the Rust library.
[`connector_of_0_4_pays_again_what_python_paid`](../../../check/cases/connector_of_0_4_pays_again_what_python_paid.py) and [`bare_hash_and_a_connector_of_0_4_both_pay`](../../../check/cases/bare_hash_and_a_connector_of_0_4_both_pay.py) hold. [Bare hashes](../clients/bare-hash.md) have their own page.

## Cost

JSON with a text takes two trips, and CSV with texts twice the requests.
