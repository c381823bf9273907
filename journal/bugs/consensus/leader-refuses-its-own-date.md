# A leader takes a peer's date, and then withholds its vote from its own blocks

**Status:** fixed.

## How it showed

Plain seed 914057828 made no progress for 15 s, although its three replicas were in touch and kept cutting blocks. No answer is wrong, and no payment is lost.

## Cause

It takes two steps of most wall clocks, and no vote to spare.

1. At 2.36 s the clocks step 405 s ahead. Replica 0 takes that date, and cuts a block with it. Replica 1 cannot hear it just then, so it never [remembers](corrected-clocks-stall-the-ledger.md) that the clocks agreed on that date.
2. 36 ms later the clocks step back to 311 days before the true date. Replica 1 refuses the block as mistimed, and at 4.96 s becomes the leader without it.
3. A peer's date is normally held to what the clocks allow. But `hearsay_max`, in [`ledger_time.rs`](../../../crates/replica/src/ledger_time.rs), drops that bound once the clocks are over half a day behind the ledger. So replica 1 takes replica 0's date, and gives it to its own block 77.
4. [`Bounds`](../../../crates/replica/src/ledger_time/bounds.rs) makes no such exception. It finds that block 405 s ahead, so the leader votes for none of its own blocks.

Replica 2 votes for them. Replica 0 has computed wrong results since block 48, so no two votes match.

The dates, the leads and the missing votes were read from the run. Which machines each step reached, and the way of the date in step 3, are inferred from those numbers and the code.

By the code, the leader withholds its vote until the lead is down to 100 s, which is about five minutes here. Correcting the clocks would not end that, since the date is ahead of the true one too.
[The runbook's last step](../../../docs/runbooks.md#kestrelmistimedblock) should, because a replica objects only while most clocks agree. Neither was tried, and nor were real processes.

## Fix

While the clocks are over half a day behind the ledger, a leader gives a block no date that leads by over 80 s, by the count with which it judges blocks as a voter. Voters accept 90 s.
The bound holds for its own date, for the dates that come with batches, and for the block that an idle leader cuts to move the date.

| Option | Outcome |
|---|---|
| A leader always votes for its own blocks | Voters that missed the first step would still refuse them, under each leader in turn. |
| Voters also accept what a peer has told them | A stolen replica could then carry the date any distance while four clocks are wrong. |
| Hold the lead to 10 s, as for the elapsed time | A leader that has restarted could not account for the minute between two blocks of an idle ledger, and would date payments 50 s back. |

## Test

`a_leader_takes_no_date_from_a_peer_for_which_it_would_withhold_its_vote`.

## Cost

While four clocks are that far behind, a leader that cannot account for over 80 s leaves the date behind by the rest, until they are corrected.
