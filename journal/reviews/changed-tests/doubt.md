# Tests that the rule of doubt changed

[The rule](../../decisions/doubt.md) replaces the uptimes. A replica in doubt now restarts only if it could recover.

| Test | Change |
|---|---|
| The cases on pauses, moves and restores | They wait for the line that reports the doubt, where they waited for the restart. Their checks of payments, dates and holds are the same. |
| `move_from_a_host_with_a_slow_clock_stalls.py` | Now holds. |
| `move_to_a_new_host_with_a_fast_clock_stalls.py` | Now holds, with another promise: the sound replica waits and keeps its boot marker, and settles once that clock is right. |
| `a_restored_machine_makes_no_majority_with_peers_that_rebooted_before_its_snapshot`, `such_a_machine_restarts_although_it_hears_only_a_rebooted_peer` | No longer expected to fail. |
| `a_move_is_told_from_a_reboot`, `a_peer_whose_reboot_reset_its_wall_clock_tells_as_soon_as_it_has_started` | Deleted with the uptimes. `peers_that_move_to_hosts_with_long_uptimes_restart_nobody` and `peers_whose_reboots_reset_their_wall_clocks_hide_no_restore` cover both on whole replicas. |
| The other tests of `recovery/tests/restored.rs` in which too few peers are up to recover | They demand that the replica is in doubt and counts in nothing, and that it restarts once the others are back. |
| `wall_clocks_confirm_a_pause_that_rebooted_peers_cannot_and_add_nothing_to_it` | A leader whose clock nothing bears out now gives up its boot marker, and must have counted no time. A wall clock that is 0.4 s off shows that nothing is added. |
| The simulator's oracle | A replica may restart for want of a witness only if some clock has been wrong, or after a vouch while it was in doubt. The operator vouches for a trusted replica only if some clock has been wrong. |
| The list of failing seeds | Redrawn. |
| `paused_leader_of_parted_followers_backdates_a_payment.py` | The operator also vouches for the follower, which the rebooted leader's wrong wall clock puts in doubt. |

The independent check read each change against the old test, but for that last one. It found that `rebooted_peers_overlook_lost_time.py`, `restarted_process_overlooks_lost_time.py` and `reboots_that_set_clocks_back_lose_a_payment.py`
had become weaker, since they ended at the doubt, and a doubt can end. They now go on paying. It agrees with the other rows.
