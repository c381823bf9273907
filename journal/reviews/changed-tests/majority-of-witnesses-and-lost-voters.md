# Tests changed for a majority of witnesses, and for lost voters

| Test | Change | Why |
|---|---|---|
| `a_sound_replica_among_rebooted_peers_with_wrong_clocks_waits_…` | Its third remedy vouches for two replicas, and their restarts keep their clocks, as a real vouch does. It demands the same end. | The peer with the wrong wall clock has only two witnesses, and is now in doubt too. That is [a cost of the fix](../../decisions/majority-of-witnesses.md#what-it-costs). |
| `a_restored_machine_makes_no_majority_with_rebooted_peers_whose_wall_clocks_have_all_lost_as_much` | The wall clocks are wrong from their boots on. It is still expected to fail. | Its old form now holds, and stays as `rebooted_peers_whose_wall_clocks_go_back_with_no_majority_in_touch_count_no_restored_machine`. So does a form with a majority in touch. |
| `reboots_that_set_clocks_back_lose_a_payment.py` | Its set-up also vouches for the three replicas that stayed up, and waits 180 s in all where it gave each of four steps 60. The restore and the verdict are unchanged. | With one replica paused, those three meet three rebooted peers with wrong wall clocks. That is what three restored machines would see, so they now wait. |
| The storm's judge of restarts, and `test_storm_logs.py` | It also allows a restart in doubt after only two peers have rebooted, if their clocks or the replica's own have been wrong. **That is looser,** though not for 0.4.0. | A replica that hears four peers now stays in doubt unless three bear it out. The guarantees say so. |
| `Cluster.ending`, and four cases of `restore` | They name the voters as lost, and one looks for the archive in the last finding, not the first. | A restore now [refuses for an unseen voter](../../bugs/backup/restore-takes-unread-for-empty.md). These would otherwise fail, or be refused for another reason than the one that they test. |
| `a_restored_history_is_not_left_behind_when_data_dir_is_carried_over` | It names its emptied voters as lost. | As above. |
| The storm's restore | It no longer passes `--shorten-history`. | That hid [a bug](../../bugs/backup/floor-overtakes-a-backup.md). |
| The storm's upgrade, and `upgrade_from_the_previous_release_under_load.py` | They begin with 0.4.0 and end with rules 5. The judge no longer excuses any answer of the older release. | Release 0.4.0 is now the one before. |
| Three cases that wait for the voters' rules, and `data_of_release_0_2_opens_after_a_stop.py` | They name rules 5. | Those are the newest. |

An independent reading of these changes and of [those for the shares of a gateway](shares-of-a-gateway.md), found each but the judge as strict as before. The judge had at first excused any two reboots beside any wrong clock, and was narrowed as the reading proposed. It also noted that no rolling upgrade from 0.3.0 runs under load any more. A cluster of 0.3.0 goes through 0.4.0.

A second reading noted that the judge remembers every clock that has been wrong in a storm, so its narrowing wears off in a long one.
