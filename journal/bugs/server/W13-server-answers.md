# W13: three small wrong answers of the server

**Status:** fixed.

## How it showed

`GetHeader` at height 0 said `too_old`, with no retention set. `GetClient` offered 2^64 - 1 as the next number of a client that had used it.
A file of a million transfers, sent within the credit and the default limits, was refused as over its rate.

## Cause

The genesis is not a block of the history. `next_seq` was computed by a saturating addition.

A gateway lets a member have a seventh of its remaining burst in flight. It made a batch beyond that wait only while half of the burst was
left, and otherwise refused it. A million transfers leave 37% of the default burst.

## Fix

The header of the genesis is read from the genesis file. `next_seq` is 0 when no number is above the highest used: the Rust client turns that
into an error, and the Python client into 2^64. A batch waits while a third of the burst is left.

## Test

`the_header_of_the_genesis_is_the_parent_of_the_first_and_has_no_proof` and `no_next_number_is_offered_above_the_highest` in
`crates/cli/tests/api/http.rs`. `a_file_of_a_million_that_is_sent_within_the_credit_is_not_over_the_rate` in `crates/admission/tests/rules.rs`.

## Cost

A `next_seq` of 0 is new in the API. A member that really is over its rate is told so a little later.
