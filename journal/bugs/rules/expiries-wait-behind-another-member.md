# One member's expiries kept another's money reserved

**Status:** fixed. Rules 4 keep their order, but also gain the quicker blocks.

**Found by:** a stress test of three replicas.

**How it showed:** A million offers of one member expired together. Another member's offer ended 25 s late, and a payment from its account was refused.

**Cause:** All offers expired from one queue, 4,096 to a block. An idle leader ordered ten blocks a second, however many were due.

**Fix:** The leader orders a block at once while the last has left expiries overdue. Under rules 5 the payers take turns, one offer each, and those with the fewest open offers begin.
Quicker blocks alone would not do, since each waits for the last to be final, and so still takes a round trip. Equal shares, as holds have, would leave most of a block unused beside many small payers.
Turns by whole batches would let a member with a thousand offers wait behind any number of single ones.

**Test:** `payers_share_a_blocks_expiries_from_rules_5_on`, `a_single_offer_expires_at_once_although_more_payers_wait_than_a_block_serves` and `an_idle_leader_cuts_a_block_at_once_while_expiries_are_overdue`.
The script `one_members_expiries_keep_anothers_money_reserved.py` judges by the clock, and is not in CI. With the fix it dates the other member's end within 0.1 s of its lifetime.

**Cost:** The index has one list for each payer, block and lifetime, where it had one for each block and lifetime. A member's own backlog still drains at 4,096 offers a block.
