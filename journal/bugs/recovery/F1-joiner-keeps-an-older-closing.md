# F1: A machine that joins a closed cluster honours the key of an earlier closing

**Status:** fixed.

## How it showed

A recovery lost the revocation of the operator's first key, and `kestrel recover --key` closed the cluster to all but the second. A machine was then installed from a kept copy of its directory, whose
`closed-to-members` was from an earlier closing and named the first key. Through that machine, the revoked key revoked the good one. Every directory that `kestrel restore` writes has such a file.

## Cause

The fix for [D1](D1-old-machine-is-not-closed.md) does nothing on a replica that is closed already, whichever key it honours.

## Fix

A replica that has had no order takes the key that a majority of the cluster honours, also if it is closed to another.

## Test

`check/cases/joiner_honours_the_key_of_an_earlier_closing.py`.

## Cost

To change that key by hand, the operator must stop all replicas at once. The runbook says so.
