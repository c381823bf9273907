# A replica that was shown a forgotten vote took a vouch

**Status:** fixed.

## How it showed

An independent case restored one of three machines. A peer showed it its own vote beyond its log, and it restarted as if it had only rebooted. The vouch that `status` offered then lost a payment.

## Cause

`Restored::is_certain` listed the proofs, and the new one was never added. So the disk was not marked as old.

## Fix

It is an exhaustive match. A forgotten vote is a proof, and so is a forgotten batch, which was missing too. Such a replica now needs its peers, as after any other proof.

## Test

`replica_that_was_shown_a_forgotten_vote_takes_a_vouch.py`.
