# The minimal client never found new voters

**Status:** fixed.

## How it showed

An independent test of the clients replaced all the founders, and gave the minimal client the new profile. It went round the founders for ever.

## Cause

A profile lists only the founders as replicas. Later voters are in its handovers, of which the rule for failover said nothing.

## Fix

The rule and the client take the voters from the profile's last handover.

## Test

`check/cases/minimal_client_never_finds_new_voters.py`.

## Cost

None.
