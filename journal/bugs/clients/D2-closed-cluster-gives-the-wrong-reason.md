# D2: A client gives the wrong reason while the cluster is closed to members

**Status:** fixed.

## How it showed

Between `kestrel recover` and `kestrel open`, a member's transfer ended as not yet known, which is right. But it said that all seven replicas were "catching up, stopping, or cut off from a majority", and all seven voted.

## Cause

Since the fix for [Y2](../recovery/Y2-closed-replica-says-that-it-serves.md), a closed replica says that it does not serve. Both clients have one text for that, and it does not name this reason.

## Fix

The text now names it among the possible reasons, in both clients.

## Test

The end of `a_machine_that_joins_a_closed_cluster_is_closed_too`, for the Rust client.
