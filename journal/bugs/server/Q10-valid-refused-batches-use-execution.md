# Q10: Valid batches that are refused still use the execution thread

**Status:** fixed.

## How it showed

A suspended member sent a real replica one payment 4,000 times in 1.5 s. Each was refused, and each ran the execution thread once, as the invalid batches of [Q9](Q9-refused-batches-use-execution.md) did.
So suspending a member does not end such a flood, though revoking its keys does. Neither the thread's time nor any delay to other members was measured.

## Cause

`Service::settle` checked the key by a look at the state before admission decided, and no budget paid for that look. So did the opening of a stream: 1,000 streams that were opened and closed ran the thread 1,001 times.

## Fix

The look does two things. It finds a revocation that the lookout's tick has not yet seen, and it waits until admission control has the limits of the newest final block.
Neither is needed unless the operator has changed something since the last tick. So the replica keeps the height of the last final block that may have revoked a key or set limits, or of the last snapshot that it installed.
Once a tick has covered that height, `Service::authenticate` goes by the keys in use and makes no look. Until then it looks as before. Every call gets the answer that it got before, and only `crates/server` changed.

Two other fixes were considered and not built. Returning admission's refusal before the look would tell a key that was just revoked of its member's suspension, and could refuse a payment just after a suspension was lifted.
Charging the look to the `clients` thread's budget would slow honest single payments.

## Test

`check/cases/refused_batches_use_the_execution_thread.py`: 4,000 refusals ran the thread 4,001 times before the fix, and twice after it.
Two tests are in `crates/cli/tests/api/limits.rs`:

- `streams_that_are_opened_and_closed_do_not_use_the_execution_thread` fails without the fix.
- `a_suspended_members_next_call_meets_a_revocation_or_the_end_of_the_suspension` fails if the look is always skipped: the revoked key is told `suspended`.

No test covers a call that arrives just as a snapshot is installed.

## Cost

After the operator revokes a key, adds a member or sets limits, calls still make an uncharged look until the history has that block and the next tick has run. That is about 0.1 s, and no member can bring it about.

## Review

A review found no defect. On three real replicas, the builds before and after the fix gave the same answers:

- Keys that were busy, idle, new to the replica or evicted were revoked 36 times. Every call that began after the acknowledgement was told `unauthenticated`, and each suspension and its end held from the next call. A build that always skips the look fails this for all four kinds of key.
- A revoked key got only `unauthenticated`, `catching_up` or `stalled` from a replica that had been paused, was restarted or installed a snapshot. So it did across a recovery that lost its revocation, which was then made again, and so did a lost key whose id was used anew.

The run with snapshots also passed with the rule for snapshots taken out, so that rule was checked only by reading. So were a replica that drains and a new member's limits.
The tick checks a key's id and not its hash. That is sound only because a running replica never exchanges its final state for one that does not descend from it.
