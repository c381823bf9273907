# A full key was handed out as a read key

**Status:** fixed.

## How it showed

An independent test of the operator's tools asked for a read key under a number that had added a full key. The command said settled, and named the full key's file.

## Cause

Any addition of a key of that member counted as the first run of this command.

## Fix

The role and the kind of key must agree too. Otherwise the command sends its own request, which is a conflict.

## Test

`check/cases/key_of_another_role_is_called_settled_under_a_used_number.py`.
