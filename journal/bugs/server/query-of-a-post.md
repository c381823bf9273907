# A POST passed over a timeline in its query

**Status:** fixed.

## How it showed

An independent test of the clients gave `?timeline=` and `?since=` with a payment. Neither counted.

## Cause

Only the body of a POST was read.

## Fix

A query that names a field of the body is invalid.

## Test

`check/cases/post_passes_over_a_timeline_in_its_query.py`.

## Cost

None.
