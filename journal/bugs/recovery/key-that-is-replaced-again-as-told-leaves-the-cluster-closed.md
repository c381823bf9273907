# A key that is replaced again leaves the cluster closed

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. A recovery lost the key that held its order. The operator added it again and revoked the older one, as told. No key could then act on the cluster or open it.

## Cause

`honour_a_key` returned the holder once it was in force, although the replicas still honoured only the older key.

## Fix

A replica now says which key it honours. With an order, the command closes the replicas to all but the holder if any honours another key and none serves members.

## Test

`check/cases/key_that_is_replaced_again_as_told_leaves_the_cluster_closed.py`.

## Cost

A new field in `RecoverResponse`.
