# Tests that the announced growth changed

[The growth](../../decisions/announced-growth.md) is now safe before it happens, so the command no longer waits after it.

| Test | Change |
|---|---|
| `growth_is_undone_if_disks_hang_at_its_closing_block` | Now holds, and is stricter: the command must succeed, and after a stall the newcomers return and every balance is compared. |
| `growth_succeeds_although_disks_hang_at_its_closing_block`, `order_for_a_growth_succeeds_without_the_proof` | Deleted. They demanded that the command fail in that case, where it may now succeed. |
| `order_for_an_unstored_growth_lists_no_revocation` | Deleted, with the wait that came before the listing. |
| `stored_growth_fails_among_voters_of_the_previous_release` | Deleted. It ran replicas of 0.2.0. |
| The simulator's `epochs` family | Nine growths in ten are announced first, and a tenth of the seeds begin with one. |
