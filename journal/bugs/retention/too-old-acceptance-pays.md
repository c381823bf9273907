# An acceptance that was too old paid after a failover

**Status:** fixed.

## How it showed

An independent test of the core sent an acceptance just before its offer, and killed the leader. It was `too_old`, and the gateway's second copy then paid.

## Cause

Once the floor has risen, `too_old` takes the place of `unknown_offer`, and the guards for that refusal did not know it.

## Fix

The gateway treats both alike. The clients need no change, since `too_old` says that a request may have settled.

## Test

`check/cases/acceptance_that_is_too_old_pays_after_a_failover.py`.

## Cost

Such an answer takes one more attempt.
