# One wrong instruction stops a whole array

**Status:** fixed.

## How it showed

An independent test that connected a bank's hub found it. One mistyped IBAN made a JSON array 400, and its sound payments were not made. The manual says that each stands alone.

## Cause

`read_all` collects the instructions into one `Result`.

## Fix

Each has its own result, and is answered `invalid`. A field that is `null` or empty now counts as absent, as many programs write it. JSON that can be read as it stands is read as before, so no released id or details can change.

## Test

[`one_wrong_iban_stops_a_whole_array`](../../../check/cases/one_wrong_iban_stops_a_whole_array.py).

## Cost

JSON with such a field or fault is parsed twice.
