# Z6: The Schemathesis test failed although every response was right

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-repairs.md) of the fix for [T9](T9-schemathesis-threads.md) saw the test fail on `POST /v1/batches` when it was started through `python -c`, and on one of six other seeds.
Later it failed in 11 runs of 11, with no change to it or to the server. No response had failed a check.

## Cause

The generator discards most of its drafts of a batch, and Hypothesis gives up once 50 of its first draws are invalid (its health check `filter_too_much`).
We do not know what changed the draws. Schemathesis's own dependencies are not pinned, but Hypothesis 6.177.0 and 6.179.0 both fail.

## Fix

That one health check is off, so the generator goes on drawing. It judges the generator and not the server. The seed, the number of examples and every check of a response are unchanged.

## Test

The test itself, `no_input_gets_a_5xx_or_an_answer_that_departs_from_the_document`.
