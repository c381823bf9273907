# Q10: Valid batches that are refused still use the execution thread

## How it showed

A suspended member sent a real replica one payment 4,000 times in 1.5 s. Each was refused, and each ran the execution thread once, as the invalid batches of [Q9](bug-Q9-refused-batches-use-execution.md) did.
So suspending a member does not end such a flood, though revoking its keys does. Neither the thread's time nor any delay to other members was measured.

## Cause

`Service::settle` checks the key by a look at the state before admission decides, and no budget pays for that look. By reading, so it is for batches over a member's rate, and for streams that are opened and closed.

## Still open

No fix has been tried. The smallest is to ask admission, after `screen`, whether it would refuse the batch, and to return that refusal with no look. Charging the look to the `clients` thread's budget would cover the streams too.

## Test

`check/cases/refused_batches_use_the_execution_thread.py`, which is expected to fail.
