# `--cut` drops an acknowledged payment that `revocations` lists as final

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it.

## Cause

`uncertified()` uses `known_final` only to decide whether to add a key. One doubtful batch adds it, and then all its batches are cut. The list had `final 3:6`, and the printed command cut heights 6 and 7.

## Fix

The order gives each key a height, up to which its batches stay. For a listed key that is the height which the list shows to be final, and for one that `--revoked` names it is zero. The printed command repeats only the keys that the operator has named, so `--cut` and `--keep` no longer need `--revoked`.

## Test

`check/cases/cut_drops_a_payment_that_the_list_knows_to_be_final.py`.

## Cost

One more field in the order.

## Wrong guesses

Sparing every batch at or below that height was tried and undone. It also kept a theft that the operator had named with `--revoked`, so `cut_drops_another_members_acknowledged_payment.py` failed.
