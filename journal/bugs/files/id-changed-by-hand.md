# A row whose id was changed by hand was paid again

**Status:** fixed. [A name now stands for one list of rows](../../decisions/names-of-files.md).

## How it showed

A review of files corrected a slip in one id, and sent the file again under its message id.

## Cause

A list with plain ids may be edited, so the row passed for an added one.

## Fix

A list that has changed above its end, and keeps a row that its first version sent, is compared with the latest debits since its claim. It is refused if an unpaid row equals one whose id no row has. Behind a settlement account that takes a reference, since the ledger does not show the customer.

## What was tried or ruled out

The first attempt did not ask for a row that was kept. It refused the second month in `name_past_retention_bars_every_later_file.py`. A file in which every id was replaced has the same bytes as the next payroll under the same name, so that has no fix. Nor has a file with no name.

## Test

`check/cases/row_whose_id_is_changed_by_hand_is_paid_again.py`.

## Cost

An edited list reads the statements of up to 32 accounts. One that drops a paid row and gains an equal one needs a new message id.

## What a test of the fix found

The guard missed ids that are UUIDs, and a first run that ended after the edited one had begun. Both are fixed: see `changed_uuid_in_a_named_list_is_paid_again.py` and `slow_edited_list_overlooks_a_run_that_ended.py`.
A changed id still pays again if its row was added after the first version, or was paid by 0.2.0.
Seeking the UUIDs has a cost. A second file of 20,000 rows under one `--message-id` took 10.9 s instead of 0.4, in one run of a lightly optimised build on a busy machine.
