# A key that may only read wrote history without limit

**Status:** fixed.

## How it showed

An independent test of the guards found it. After `require-signatures`, the operator's old bearer key added 90 MB of denied batches in a few seconds.

## Cause

A gateway left the policy to execution, and a denied batch stays in its block. The operator has no limit on history.
By reading, an expired signature, an approver's repeats of its own revocation and an archiver's refused floors could do the same.

## Fix

A gateway denies a single unsigned batch after a linearizable look at the policy, and an expired signature by its final date. It gives the verdict that execution would.
The streams of such a bearer key, and each archiver's and approver's key, have a small limit on history at each gateway.

## Test

[`bearer_key_writes_history_where_it_may_only_read`](../../../check/cases/bearer_key_writes_history_where_it_may_only_read.py). In `crates/admission/tests/rules.rs`: `a_bearer_keys_stream_has_a_limit_on_history_where_signatures_are_required`,
`a_signature_that_has_expired_is_not_ordered` and `an_approver_and_an_archiver_each_have_a_limit_on_history`.

## Cost

A denial waits for a linearizable read. The first fix did not wait, and [could be wrong](lagging-gateway-denies-a-payment.md).

## A wrong first try

The check was first part of `AdmissionControl::admit`. The thief of `a_replica_cannot_make_a_members_request` enters there, so its unsigned forgeries no longer reached execution.
The check now stands beside the other checks of a key, and that test is unchanged.
