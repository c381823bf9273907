# `--cut` drops an acknowledged payment that `revocations` lists as final

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it.

## Cause

`uncertified()` uses `known_final` only to decide whether to add a key. One doubtful batch adds it, and then all its batches are cut. The list had `final 3:6`, and the printed command cut heights 6 and 7.

## Fix

No batch at or below that height counts as revoked.

## Test

`check/cases/cut_drops_a_payment_that_the_list_knows_to_be_final.py`.
