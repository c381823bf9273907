# T9: Schemathesis failed inside Python itself

## How it showed

`no_input_gets_a_5xx_or_an_answer_that_departs_from_the_document` failed in one run of CI. All 1,681 requests had passed, but the generator of cases had raised
`SystemError: AST constructor recursion depth mismatch`.

## Cause

Hypothesis calls `ast.parse` to describe a lambda. Python 3.11.7 counts the depth of that call in one place for all threads, and the test ran four. This is inferred from the traceback; the
failure was not reproduced.

## Fix

Schemathesis runs with one worker. Its seed, its number of examples and its checks are unchanged. Its requests no longer overlap, which other tests of the API cover.

## Test

None can force the race in the interpreter. The test itself shows that one worker is enough.

## Cost

The test takes a little longer.
