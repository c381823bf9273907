# A structured reference was dropped

**Status:** fixed.

## How it showed

An independent test of payment files found it. The payee got no reference, and a payment of the next invoice was called settled.

## Cause

Only `Ustrd` was read.

## Fix

The structured reference is sent if there is no other, and is part of the [claim](../../decisions/claims-of-files.md). It stays out of the id. A payment that 0.2.0 recorded without it counts as the same. Release 0.2.0 calls such a row of this release a conflict.

## Test

[`structured_reference_is_dropped`](../../../check/cases/structured_reference_is_dropped.py) and [`files_of_the_previous_release_are_paid_once`](../../../check/cases/files_of_the_previous_release_are_paid_once.py).
