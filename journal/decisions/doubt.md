# One rule of doubt for restored machines

**Status:** partly replaced by [a majority of witnesses](majority-of-witnesses.md).

**Summary:** A replica counts in nothing while a peer's reading shows that it has lost time, and counts no peer that lacks such a reading until a witness or the wall clocks bear it out. Peers also keep the heartbeats and the vote that would expose it.

## The problem

[The first checks](restored-memory.md) left three ways to lose an acknowledged payment, although evidence existed. [Peers that had rebooted before the snapshot](../bugs/recovery/restores-that-no-peer-can-tell.md) could not tell.
Peers [discarded the forgotten heartbeat](../bugs/recovery/peers-discard-a-forgotten-heartbeat.md). A reboot that reset the wall clock [passed for a move](../bugs/recovery/moved-peer-accuses.md).
Each earlier fix had added a case: uptimes, saved meetings, abstentions and a suspected gain. This rule replaces them all, and [`doubt.rs`](../../crates/replica/src/memory/doubt.rs) states it.

## The options

| Question | Option | Outcome |
|---|---|---|
| What bears out a peer that has no reading? | Only a witness | Four sound replicas with right clocks would need a vouch after three reboots and three crashes, which the guarantees tolerate. Rejected. |
| | One such peer's wall clock, at once | Failed in the simulator: that peer leads, and joins the restored vote to the others'. |
| | The wall clocks of a majority, or of all in touch for a second, and the replica's own | Chosen. What remains has an exact twin with right clocks. One wrong wall clock now stalls that bare majority, and a stall is better than a loss. |
| How do newcomers become witnesses? | By the rule, after their promotion | A growth from three voters to seven stalled for 295 ms, against 203 before and a limit of 250. |
| | They are exempt | Not built. A machine that is restored to before the change would pass. |
| | Observers and voters read each other's clocks in their surveys | Chosen: 203 ms. It also exposes a newcomer that is restored to before its promotion. An observer that finds a reading wrong begins afresh once it is current, so no observer accuses a voter. |
| What does a vouch do to a replica in doubt? | It goes on at once | `paused_machine_spreads_its_old_date.py` dated a payment 20 s back, since the process kept its old date. |
| | It gives up its boot marker, and is vouched for again | In 5 of 1,360 seeds a bare majority with a wrong clock never settled: each replica that came back as rebooted put another in doubt. |
| | It restarts, with its boot marker and in the next series of its clock | Chosen. |
| Are silences challenged while most machines are starved? | After half a second, as otherwise | The longest stall of 32 seeds was 15.2 s, where the test allows 15. |
| | After the stretched timeout | Kept, and stated as a limit. |

## What the simulator found

On the draft, 8 of 600 `restored-memory` seeds and 1 of 600 `epochs` seeds failed. Their traces showed three causes.

- **The restored process died before any peer had checked it** (seed 393). Its successor was trusted with a log that lacked a final block which it had signed, since a heartbeat is evidence only against its sender.
  A peer now also repeats the furthest vote that it has had, and any process of that boot holds it against its log. That also covers a vote between two heartbeats.
  The first version repeated only the term and the height, and failed half of all seeds: the simulator forges votes, and late votes are never verified. The vote now comes with its signature, which is checked only if it was forgotten.
- **A restored leader in doubt took a certificate from a rebooted peer** (118, 170 and 455), and stopped as diverged. It now takes none from a peer that it does not count.
- **A leader that had lost 3 to 17 ms cut rivals of its forgotten blocks** (40, 167, 196, 424, and `epochs` 562), and stopped as diverged when their certificate came. No peer had a heartbeat to show it. That is a stop, and no payment was lost.
  It could fetch the certified blocks first, as a leader that has restarted does, and then restart by itself. That [was built later](../bugs/recovery/restored-leader-stops-as-diverged.md).

After these fixes 3 of 1,000 `restored-memory` seeds fail, and none of 360 `epochs` or 600 `fast-clock` seeds. Seed 247 fails in that last way. In 566 and 899 a restored leader cuts a block with its old date,
in a term that has ended, and at a height that is already final. That block can never be final, but the oracle judges a date when the block is executed. The oracle was left as it is.

Reading the code found one more: a peer replaced its reading when a restored machine came back in an earlier series of its clock. Readings of one boot's series are now compared.

## What it costs

A heartbeat is a few bytes longer, and a message to a challenged peer about 130. An accused replica no longer restarts unless it could recover, so a pause in a bare majority keeps its boot marker.
[The guarantees](../../docs/guarantees.md#restores-that-no-replica-can-detect) list the restores that still go unnoticed.
