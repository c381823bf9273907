# Tests that changed with the refusals of `open` and `recover`

**Summary:** Tests that opened a cluster beside a revoked key, or relied on a missing `approvers.toml`, now take the documented step.

| Test | Change | Why it is as strict |
|---|---|---|
| `recovery_that_brings_approvals_back_stays_closed`, `replica_rebuilt_before_the_opening_needs_the_dismissed_approvers` | The replica that slept gets a copy of `no-approvers.toml`. | Deleting its `approvers.toml` alone is the very bug of `replicas_without_their_file_need_no_approvers`. No former approver signs anything, as before. |
| `recovery_voids_its_own_order`, `recovery_that_loses_a_new_operator_key_honours_no_key` | `open` has `--with-key` for the key that has come back. | They opened with that key in force before, and check the same. |
| `dead_candidates_hold_up_no_recovery_or_restore` | Its `restore` names the two candidates as lost. | Its `recover` already had to. That an unseen observer passes is the bug of `restore_overlooks_a_stopped_observer`. |
| `repeated_cut_settles_an_earlier_revoked_keys_payment`, both `restore_overlooks_*_logs`, `the_operator_is_shown_the_requests_and_must_choose` | They delete the replicas' lists of revocations too. | Each needs a revocation that no list has. |
| The storm of the outside check | It deletes the replicas' lists of revocations before `recover` and `open`. | Its judge allows only recorded requests in the log, and `open` would now repeat a lost revocation. Its recoveries are as they were. |
| `json_hides_a_revoked_key_that_is_in_force_again` | It demands the refusal, and then that the opening with `--with-key` names the key. | It checks more. |
| `recovery_revives_an_operators_key_under_approvals`, `replicas_without_their_file_need_no_approvers` | After the refusal they make the order, open the cluster and pay. | A refusal alone does not pass. |
| `recover_misses_a_key_that_was_revoked_elsewhere` | It waits until a replica has listed the key. | `recover_misses_a_key_that_only_lost_machines_saw_revoked` deletes those lists, and is expected to fail. |
| `wrong_results_go_unnoticed_without_an_archiver` | It accepts a status that asks for an audit, and demands that the backup or its audit fails. | It could only end in its bug before. |
| `a_snapshot_without_a_certified_seal_is_taken_only_in_a_recovery` | It names the trusted disk, and also tries another. | It checks more. The simulator trusts every disk, so its runs are as they were. |
| `a_stolen_observer_keeps_no_follower_on_an_old_state` | A follower that stops serving no longer passes. | It checks more. |
| `search_by_reference_cannot_pass_a_lost_pack`, `lost_block_of_the_operators_stops_every_search` | They demand `truncated_before` too. | A part must not pass for the whole. |
