# Schemathesis and the open schemas of answers

The OpenAPI document now lets an answer have fields and enum values that it does not list, [so that generated clients survive an upgrade](../../decisions/generated-clients.md).
By itself that would have weakened `no_input_gets_a_5xx_or_an_answer_that_departs_from_the_document`.

So `before_load_schema` in `crates/cli/tests/api/schemathesis_hooks.py` puts back the three rules that the answers lost: no unlisted field, no unlisted value, and exactly one field of a `oneof`.
The test's seed, its number of examples and its checks are unchanged.

## A second reader's verdict

It is as strict. Every object and enum of an answer, and the problem too, is a schema of its own under `components`, so the hook reaches them all. Answers now also require `client` and `seq` where a request may leave them out.
