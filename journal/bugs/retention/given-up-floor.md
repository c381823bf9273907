# A floor that a recovery gave up let an id be paid twice

**Status:** fixed.

## How it showed

An independent test of the operator's tools salvaged a disk that had deleted history, and recovered from below its floor. That replica paid a retained id again.

## Cause

The disk kept its note of what it had deleted, so it stored none of the new timeline's blocks up to that height.

## Fix

A disk that gives up blocks lowers that note to the floor of the state from which it goes on. What it had deleted then counts as missing, and is fetched.

It costs the copying of those blocks.

## Test

[`given_up_floor_lets_an_id_be_paid_twice`](../../../check/cases/given_up_floor_lets_an_id_be_paid_twice.py).
