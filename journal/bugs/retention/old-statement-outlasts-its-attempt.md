# An old statement from a sound bucket was called too old

**Status:** fixed.

## How it showed

An independent test of the operator's tools found it. A statement of 600 archived payments, from a bucket that took 20 ms for each request, ended after 8 s as *too old*.

## Cause

A page fetched up to 1,000 blocks, one after another. The client gave up on the observer, and [took a voter's answer as final](old-read-is-called-too-old.md).

## Fix

[A page now counts its fetches](../server/resumed-feeds-stop-every-read.md), and ends after sixteen.

## Test

[`old_statement_from_a_bucket_is_called_too_old`](../../../check/cases/old_statement_from_a_bucket_is_called_too_old.py) holds, and fails on release 0.4.0.
