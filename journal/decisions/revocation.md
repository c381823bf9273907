# A revocation that a replica missed

**Status:** current.

**Summary:** A replica answers alone for 10 s after a majority's pulses last showed it current.

**The problem.** A read at a token is answered by one replica alone, which checks the key against its own final state. Cut off,
that replica showed a stolen key the member's whole history for as long as the cut lasted, however long ago the operator had
been told "revoked". But such reads are also what members have left in an outage, and must stay free of the network's delay.

| How a replica could know that its keys are recent | |
|---|---|
| It was `serving` lately | The smallest change, but no proof: a paused process wakes to a queue of old pulses, and a replica counts as serving with hundreds of blocks still to execute. |
| A barrier every second or so | Exact, but an idle cluster would write seven blocks a second into its history, for ever. |
| Its own last answer or linearizable read, and a barrier when that is too old | Exact and free under load. But a replica that nobody had used lately would refuse in the first moment of an outage. |
| **A majority's pulses** | Exact, with no new message: one more height in the pulse. |

Only the last was built (`replica/src/recency.rs`). Pulses already echo the receiver's clock, to measure round trips, so each
says "this was sent after your time t". Whatever was acknowledged before t is in the log of one of any trusted majority. A replica
that is final as far as all those logs reach is current as of t. No two clocks are compared.

When that moment is more than 10 s ago, a read with a token is simply treated as one without. That needed no new error, and is
right too for a replica that hears only the leader. Ten seconds is twenty failovers. A restart does not renew them.

**Feeds.** An open feed is ended by the revocation's arrival, which a cut-off replica never sees, and a reader that is far behind
could have gone on for hours. A feed now checks its key anew before a page if its last check rests on a state more than 10 s old.
Asking only whether the *replica* is current would have let a page through between its return and the next tick.

The simulator holds each replica's claim against what clients had been told by then.
