# A busy account hides the newest payments of 0.2.0

**Status:** fixed. [A name now stands for one list of rows](../../decisions/names-of-files.md).

## How it showed

An independent test of the fixes to files had 0.2.0 pay 11,500 rows, and then a file of one row. That row was corrected, and was paid again.

## Cause

Release 0.2.0 made no claims, so its payments are sought in the account's statement. That runs only forwards, and the search stops after some 10,000 entries even within its newest span of blocks.

## Fix

Not attempted. Finishing each span would find the payment, but every first run after a large payroll would then read all of that payroll. Halving a span that is too full would bound the cost.

## Test

`check/cases/busy_account_hides_its_newest_payments.py` is expected to fail.
