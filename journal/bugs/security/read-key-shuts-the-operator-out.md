# A key that only reads shut the operator out

**Status:** fixed.

## How it showed

An independent test of the guards found it. The auditor's or the archiver's key held 128 idle streams at each replica. The operator's full key could then send nothing, not even the order that revokes that key.

## Cause

Quotas were counted by member, and all of the operator's keys are member 0's. So were connections and memory.

## Fix

Each of the operator's keys has its own quotas, connections and memory. The bounds on all callers together are as before, and close the connections of whoever holds the most.

## Test

[`auditors_key_shuts_the_operator_out`](../../../check/cases/auditors_key_shuts_the_operator_out.py), `a_members_keys_share_a_quota_and_the_operators_do_not` and
`one_key_of_the_operators_takes_neither_the_memory_nor_the_connections_of_another`.

## Cost

The operator's keys together can hold more of the 512 MiB that all callers share.

## What is left

A member's keys still share one budget, since a member can add a thousand. If a thief of one uses it up, the operator revokes that key.
The bearer key of a signing key counts as that key.
