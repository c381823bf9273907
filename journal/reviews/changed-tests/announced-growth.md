# Tests that the announced growth changed

[The growth](../../decisions/announced-growth.md) is now safe before it happens, so the command no longer waits after it.

| Test | Change |
|---|---|
| `growth_is_undone_if_disks_hang_at_its_closing_block` | Now holds, and is stricter: the command must succeed, and after a stall the newcomers return and every balance is compared. |
| `growth_succeeds_although_disks_hang_at_its_closing_block`, `order_for_a_growth_succeeds_without_the_proof` | Deleted. They demanded that the command fail in that case, where it may now succeed. |
| `order_for_an_unstored_growth_lists_no_revocation` | Deleted, with the wait that came before the listing. |
| `stored_growth_fails_among_voters_of_the_previous_release` | Deleted. It ran replicas of 0.2.0. |
| The simulator's `epochs` family | Nine growths in ten are announced first, and a tenth of the seeds begin with one. |
| `finished_growth_is_degraded_after_restarts` | Its option `--previous` is gone. It ran replicas of 0.2.0. |
| `a_growth_is_healthy_only_once_enough_earlier_voters_have_stored_it` | Now of a growth from before rules 4. No proof is remembered, so a released voter that is down never counts. |
| `core_kit.run` | It ignores the note that a slow command adds after its JSON. |

A reviewer who wrote none of this read the changed and the deleted cases, the unit test and the kit, but not the simulator's family. They are as this page says, and the last three rows were missing from it.
The deletions were right, but took away two approved orders for a growth, and the remaining case's old disks all hold the announcement.
`growth_by_order_announces_released_voters` and `growth_outlives_disks_from_before_its_announcement` now cover both. The first shows that `roster show` called a released candidate only `released`, which is fixed.
