# A leader that was paused with its clocks backdated a payment

**Status:** fixed. Since 0.4.0 the leader [asks for the date](../../decisions/asking-the-date.md), which also covers a busy gateway among distant sites. Faults of several machines together are a stated limit.

## How it showed

A test of the known issues paused the leader's machine for 20 s while one of three replicas was down. The leader took a payment as it woke, and dated it before the pause. It then restarted and withdrew that block, but the operator's vouch took it back.

## Cause

Nothing on a paused machine shows the pause. Another gateway's batch brings its own date, and a leader that has been replaced makes nothing final. Neither protects a batch of the leader's own gateway while only a bare majority is up.

## Fix

Such a batch waits in the intake until a majority has answered a heartbeat that was sent after its arrival. Other gateways' batches and the barriers of reads do not wait. No message has changed, so peers of 0.2.0 answer too.
If all peers are within a round trip of 10 ms, the leader brings its heartbeat forward, and they answer at once.

## What was tried or ruled out

| Option | Outcome |
|---|---|
| Voters refuse an old date | Not built. Honest blocks are old after any outage, so the ledger would deadlock. |
| The leader drops a withdrawn block that no peer in touch holds | Not built. It cannot tell which blocks it cut before the pause. A replica that has since gone down may have made one of those final. |
| The leader waits only while all blocks are final | Built and replaced. It covered no ledger under load, and it delayed every gateway's batches. |
| Every batch of the leader's gateway waits for a majority | Built. In the simulator, with three of seven sites down at a million a second, the worst p99 reached 264 ms. The test's limit is 205. |
| Every such batch waits for the nearest peer alone, with a heartbeat every 7.5 ms | Built. The 29 sets that were measured stayed within 200 ms, but one worst site was 67 ms above its floor. That test's limit is 10. |
| A peer counts as down once it has missed an election timeout | Built and replaced. Thin links delay heartbeats that long, and one scenario then recovered too slowly on one seed of 21. |

The wrong guess was that the leader's site always has a round trip to spare.

## Cost

With a bare majority up, a payment through the leader's gateway takes a round trip longer. Add up to 7.5 ms among near peers, and up to two heartbeats among distant ones.

## Still open

If a peer is over 10 ms away, a batch that follows the gateway's previous one within 100 ms does not wait, because of those two limits.
Nor is a payment covered whose gateway was paused together with the leader, or whose leader lost its spare voters during the pause. A voter that fell silent up to 2 s before, with its link unbroken, counts as lost then.

## Test

`paused_leader_backdates_a_payment.py` and `a_leader_that_was_paused_dates_no_batch_of_its_own_gateway`.
`a_paused_leader_of_distant_sites_dates_no_batch_of_its_busy_gateway` failed until 0.4.0.

The simulator excused backdating by the sum of all machines' pauses (K101). It now excuses only what the block's own leader had lost, and no more than a second machine has lost too.
