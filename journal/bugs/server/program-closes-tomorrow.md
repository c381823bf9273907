# K83: A program could close tomorrow by a slip

**Status:** fixed.

## How it showed

A review of the close found it, and an independent test closed tomorrow's date over HTTP at noon. Today could then never be closed, nor yesterday be settled.

## Cause

The ledger knows no time zone, so it takes a date that has begun anywhere. Only the command line asked for a confirmation.

## Fix

A gateway calls such a close invalid, by its own clock, unless the request has `ahead_of_utc`. Both clients can set that. It needs no new rules. The cost is that a program or a `kestrel` of 0.2.0 must wait for midnight UTC to close such a date.

## What was tried or ruled out

A field of the signed command would change its leaf, so verifiers of 0.2.0 would refuse its receipt. The guard is against a slip, and needs no signature.

## Test

[`program_closes_tomorrow_by_a_slip`](../../../check/cases/program_closes_tomorrow_by_a_slip.py), [`far_east_closes_its_morning`](../../../check/cases/far_east_closes_its_morning.py).
