# Dates after a restore, and clocks without witnesses

**Status:** current.

**Summary:** No command confirms a date by its own clock. Clocks that say a date before the ledger's creation cannot refuse its first block.

| Problem | Change | Cost |
|---|---|---|
| `restore` and `migrate` confirmed their machine's date, if it was within a week, and a first start got a week too. One wrong clock carried the date ahead for good. | They confirm none, and a first start gets a day. | A longer gap takes `kestrel date confirm`. |
| Clocks that were set back before a new ledger's first block reached a majority refused it for ever. That was behind both listed failures among the 20,000 seeds. | Clocks that agree on a date before the creation do not judge a first date within a day of it. | Clocks that were ahead at the first block, and are then corrected, can still stall it. While the clocks say less than the creation, a stolen first leader can choose any date up to a day after it. |

## What cannot be ended

Two clocks that part cannot show whether one jumped or the other stood still. A hold must never end early, so it ends late. An [independent review](../reviews/five-arguments.md) could not refute that.
Letting the wall clocks overrule a paused witness had been tried, and mended neither seed 613061137 nor 613137480. The guarantees now list these late holds, and [the oracle](../reviews/changed-tests/late-holds.md) excuses them.

## What was left out

The same work rewrote the rule for restored machines and the paused leader's wait, and made the wall clock the witness of a monotonic one that has too few peers. Those were finished later: [the rule](doubt.md), [the wait](asking-the-date.md) and [the witness](wall-clock-as-witness.md).
