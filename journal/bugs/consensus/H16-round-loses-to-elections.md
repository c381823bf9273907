# H16: A recovery round lost its race with each election that it caused

**Status:** fixed.

## How it showed

In simulator seed 18113 at `14e4468f`, three replicas ordered blocks and certified none. A clock had jumped in that run, so we first suspected the bound on a block's times. That was wrong: the trace shows both voters' votes.

## Cause

One voter miscomputed, so the two never agreed. The third replica had rebooted, and its vote would have decided. Its barrier could not become final, so after 2 s it began a recovery round.

A round ends the term, and the other two elected a new leader 360 ms later. The caller needed 400 ms to copy their log. When they stored its new generation, their logs already ended in the new leader's block.
It must hold that block before it is trusted, and it pulls only final blocks. So it gave up, and began another round, which copied the whole log again and lost the same race.

Any cluster can meet this whose trusted majority can elect but not certify.

## Fix

- When a peer has had to repeat its round, a voter gives no pre-vote until that peer is trusted or out of touch, for a second at most. A first round delays no election.
- A repeated round goes on copying from where the last one stopped. If the best log no longer fits there, it starts from the final block as before.

Both change only timing. We did not let the caller copy the new leader's blocks, because that would change rules which the model checker covers.

## Test

`a_rebooted_replica_becomes_trusted_between_two_that_disagree`, in `crates/replica/src/recovery/tests/replicas.rs`.
