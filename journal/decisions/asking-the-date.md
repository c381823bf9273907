# The leader of a bare majority asks for the date

**Status:** current.

**Summary:** A batch of such a leader's own gateway waits until its peers have told the date, and a busy gateway among distant sites waits only for the nearest. Placement and members' choice of gateway count that round trip.

## The problem

Nothing on a machine shows that it was paused with its clocks. So a payment that reaches only the leader can be [dated before the pause](../bugs/consensus/paused-leader-backdates-a-payment.md), unless a message from a machine that ran
comes between its arrival and its block. Release 0.3.0 waited for one, but exempted a busy gateway among distant sites, to keep two limits on latency.

## The options

The figures are the simulator's, on the reference network with three of seven sites down. One test limits the p99 at a million a second to 205 ms. The other keeps the worst site within 10 ms of its floor.

| Option | Outcome |
|---|---|
| Wait for a majority's heartbeats | A p99 of 264 ms. Heartbeats still count towards a majority, for a lost question, a peer that knows no date, and a peer of wire version 5. |
| Wait for the nearest peer's heartbeat, and send those every 7.5 ms | Within 200 ms, but one site was 67 ms above a floor that did not count the wait. Each heartbeat also runs every stage's review, and carries a certificate. |
| A question and an answer of their own, as first drafted | A p99 of 260 ms, and one site 29 ms above its floor. Any one peer's heartbeat released a batch too, even if it held no date. |
| The same, with the changes below | **Chosen.** Both limits hold. |
| Send the block at once, and let followers refuse an old date | Not built. It would cost no time. But honest blocks are old after any outage, and a leader cannot take back a block that is in its log. |

- **The wait is left out of the choice of the farthest gateway,** whose messages set the pace of blocks. The leader's own messages are not ready for a block when they arrive.
- **The Rust client goes back to its own gateway's word on the latencies.** That was the 29 ms. One member of ten opened a spare connection just as the lead moved. The spare's first response had the old leader's floors, and replaced the new ones.
  An idle spare speaks again only after 20 s, and the member's own gateway repeats nothing. The Python client still has that fault, which costs only time.
- **A bare majority moves its lead at once,** as [the cost](#the-cost) explains.
- **One peer is enough only where 0.3.0 waited for none.** An idle gateway's batch, and any batch among near peers, still waits for a majority. The draft always took the nearest peer, which may share the leader's host and its pause.
  A second draft took all near peers, and the independent check found the same hole in it for two replicas to a site.

The wrong guess was that the advertised floor did not count the wait, so that members stayed at the leader's gateway. It did, and nine members of ten had left.

## The cost

Nothing changes while more than a bare majority is up and the followers reach each other.

With three sites down, the floor at the worst site rises by 3 to 43 ms, and is then 156 to 223 ms where it was 132 to 206. The worst site is usually a dead one, whose members used the leader's gateway.
The best leader is also another in 22 of the 35 sets, so the lead often moves once after the third replica fails.

A busy leader used to wait until staying had cost as much as moving. With sites 3 to 6 up, a move gains 5 ms, and so came after 2.2 s or a little more. That was the 260 ms: the test measures from 2.5 s on, and met the move's stall on one seed of 21.
The leader of a bare majority now moves as soon as the gain has held for 0.6 s, unless that may be noise. It was the test that prompted this. The price is one more stall if the third replica returns within seconds. The move back still waits.

A leader that was paused together with its nearest peer can still take that peer's old date for a busy gateway's batch. A payment through that peer's own gateway was never covered.
