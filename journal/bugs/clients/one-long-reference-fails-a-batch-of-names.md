# One long reference failed 1,023 sound names of a Python logbook

**Status:** fixed.

## How it showed

An independent test of the clients found that `submit_many` told 1,023 sound payments that their reference was too long, on every run.

## Cause

A gateway turns a whole batch away for one malformed request. The logbook checked no request, and its caller cannot see its batches.

## Fix

`validity.py` checks each payment first, and a malformed one is `Invalid` by itself. It does not know the list of ISO 4217, so an operator's command that opens an account in an unlisted currency still fails its batch.

## Test

[`one_long_reference_fails_a_thousand_names.py`](../../../check/cases/one_long_reference_fails_a_thousand_names.py) fails on 0.2.0, and holds now. `test_a_malformed_payment_fails_alone_and_takes_no_number` has each kind of flaw, and shows that a gateway refuses each too.

## Cost

Each payment is converted and walked once more. That was not measured.
