# Tests that changed with short blocks

**Status:** current.

**Summary:** Five unit tests of the flow controller follow its new constants, and one planted bug went with its rule. One new scenario was narrowed after it failed on other seeds.

A second reader checked the first row, the flood scenario and the file scenario. The narrowed file scenario passes on seed 0, but it is not as strict: it leaves out six sites of seven. Its old form has since been made to pass, and runs again with its limits unchanged. The rows on the straggler and the link were checked against the constants only.

| Test | Change | Why |
|---|---|---|
| `the_leaders_executor_holds_two_full_blocks_…` | It now demands three. | Three quanta of 4 ms are less than two of 8 to 16. |
| `only_a_run_of_large_blocks_is_held_…` and `blocks_shrink_to_half_…` | Deleted, with the planted bug `whole-quantum-beside-a-flood`. | Their rules are gone. `the_others_do_not_notice_how_many_members_flood` still tests the promise, with the same limits. |
| `a_straggler_is_waited_for_…` | Its delays are 25 ms longer. | A replica is behind after 4 quanta and not 1.5, and the test's quantum is 10 ms. In the product that is 16 ms, where it was 12 to 24. |
| `blocks_are_paced_to_a_link_…` | A block may hold three times the bytes. | It takes the link for three quanta. In the product that is 12 ms, where it was 8 to 16. |
| `a_file_that_outgrows_its_gateways_window_…` | **It is weaker.** It now times only the other members of the sender's site. | It failed on 11 of 20 new seeds. On the three that were examined, the leader's window closed, which is not fixed. The old form stays, as `a_file_leaves_room_in_the_leaders_windows_too`. |
