# Tests that changed with the end of rules 2

**Status:** checked in part.

**Summary:** The release before this one is now 0.3.0, and [rules 2 end by themselves](../../decisions/end-of-rules-2.md). Cases were ported where their promise stands, and deleted where they needed a running replica or command of 0.2.0 beside this release.

| Test | Change | Reason |
|---|---|---|
| `upgrade_from_the_previous_release_under_load`, `observers_that_lack_the_rules_are_promoted`, `rules_start_under_new_voters_that_lack_them` | They begin on 0.3.0, and activate rules 4. | The same checks, one release later. `data_of_release_0_2_opens_after_a_stop` is new, and covers the disks and backups of 0.2.0. |
| `docs/receipts.vectors.json`, `the_exit_code_tells_of_the_request_even_if_no_output_can_be_written` | The vectors are of rules 4, and the refused activation asks for rules 5. | Rules 4 now exist. |
| `full_key_bars_*`, `operators_release_*`, `mistimed_payment_reverses_*`, `retired_client_zero_*`, `suspended_member_still_pays_*`, each under rules 2 | The real `init` of 0.2.0 founds the ledger. They failed, and now hold. | Their scripts are unchanged. |
| `cut_drops_another_members_acknowledged_payment`, under rules 2 | One voter runs 0.3.0, so that rules 2 last. A refusal of the cut counts, if `--keep` then loses nothing. | Its sound twin, `cut_under_rules_2_drops_a_revoked_key_alone`, must still cut. |
| `refused_withdrawal_of_the_previous_release_is_not_found` | It failed, and now holds. | Stricter: it restarts once more, and the indexes must be made only once. |
| `scrub_fails_on_a_sound_archive_that_is_read_only` | Its replica runs 0.2.0. | That release's archiver cannot execute rules 3. The scrub is still this release's. |
| `a_ledger_that_begins_under_rules_2_agrees_with_the_model` | It begins under rules 2 or 3, and one voter is upgraded at a random height. | Otherwise rules 2 would end within a few blocks of each history. |
| The simulator's `check_activations` and `on_upgrade_needed` | They allow the end of rules 2, and check that every voter had run the new release. | The thousand seeds must now reach it. `two_hundred_seeds_reach_every_rare_path` leaves out that one new mark, since its seeds begin under the newest rules. |
| `key_named_after_its_replacement_revokes_that`, `open_revokes_the_key_that_replaced_a_named_one`, `open_revokes_a_replacement_from_another_directory`, `recover_calls_revoked_keys_in_force_beside_the_previous_release`, `a_replacement_counts_only_in_a_timeline_that_has_kept_it` | Deleted. | They ran this release's `recover` against replicas of 0.2.0, which give no fingerprints. The command now asks for their upgrade. |
| `blackout_with_a_broken_link_stalls_a_half_upgraded_cluster`, `stored_growth_fails_among_voters_of_the_previous_release` | Deleted. | They mixed replicas of 0.2.0 with this release's. `blackout_with_one_broken_link_stalls_all_seven` remains. |
| `previous_release_cannot_close_ahead_of_utc` | Deleted. | It ran the command of 0.2.0 against this release. |
| `an_offer_past_retention_keeps_its_id_while_it_is_open_or_its_end_is_retained` | It fills the table of the trial rules, where it waited a minute under rules 2. | It demands the same answers. |
| `program_closes_tomorrow_by_a_slip`, `snapshot_crosses_an_epoch` | Their `day settle` has `--move-no-balance`. | The command now needs that [confirmation](../../decisions/settlement-models.md), and sends the same request. |

A reviewer who wrote none of this read the changes to the cases and under `crates/*/tests`, and found them as this page says. That reviewer ran none of them for this, and read neither the deleted cases nor the simulator, the outside check or the unit tests. One change is missing above: `lost_block_of_the_operators_stops_every_search` still fails, now because the old skip index is dropped.
