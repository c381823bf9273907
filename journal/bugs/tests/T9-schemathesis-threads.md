# T9: Schemathesis failed inside Python itself

**Status:** fixed.

## How it showed

`no_input_gets_a_5xx_or_an_answer_that_departs_from_the_document` failed in one run of CI. No response had failed a check, but the generator of cases had raised
`SystemError: AST constructor recursion depth mismatch`.

## Cause

Hypothesis calls `ast.parse` to describe a lambda. In Python 3.11.7 that can fail when several threads are in it at once, and the test runs four.

## Fix

A hook lets one thread at a time into `ast.parse`. The seed, the four workers, the examples and the checks are unchanged. A first fix used one worker, and a review found that less strict,
since requests no longer overlapped.

## Test

There is none in the project, since the race is the interpreter's. A script in which four threads parse while finalizers run raised `SystemError` without the lock, and not with it.

## Cost

None.

A later failure of the same test is [Z6](Z6-schemathesis-health-check.md).
