# Valid messages were refused for a false reason

**Status:** fixed.

## How it showed

An independent test of payment files found it. A national bank code was taken for a member's id, and a pain.001.001.02 was said to hold no pain.001.

## Cause

The scheme of a `MmbId` was not read, and early versions have another root element.

## Fix

A `MmbId` with a scheme is no member's id, and the early roots are recognised.

## Test

[`valid_messages_are_refused_for_a_false_reason`](../../../check/cases/valid_messages_are_refused_for_a_false_reason.py).
