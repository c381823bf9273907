# D2: A client gives the wrong reason while the cluster is closed to members

## How it showed

Between `kestrel recover` and `kestrel open`, a member's transfer ended as not yet known, which is right. But it said that all seven replicas were "catching up, stopping, or cut off from a majority", and all seven voted.

## Cause

Since the fix for [Y2](bug-Y2-closed-replica-says-that-it-serves.md), a closed replica says that it does not serve. Both clients have one text for that, and it does not name this reason.

## Fix

None yet.

## Test

None yet.
