# The second reading of the tests that changed after `2d5012a28`

**Summary:** No limit, seed or workload of a test that passed was loosened. A few claims are narrower. Twelve tests could have failed on a starved machine, and one at half the hours of the day. They were repaired.

The reader wrote none of these changes. It read each diff of the cases, their kits, the outside check, the simulator and the Rust and Python tests, and **ran none of them.**

## The pages

| Page | Verdict |
|---|---|
| [Stalls](stalls-of-the-core.md) | As strict. Both oracles are stricter. The new leader's oracle takes the time in touch from that replica's own status, so a replica that wrongly called itself out of touch would be excused. |
| [Hashes and fast clocks](hashes-and-fast-clocks.md) | As strict under rules 5. Under rules 4 the race is left out, and a test of the ledger shows it. |
| [Openings and approvers](openings-and-approvers.md) | As strict, but for the two points below. |
| [Orders](orders-for-what-cannot-be-undone.md) | As strict. The raise of the floor in a case no longer shows whether it took an order, which two other cases do. The generated clients' test takes the same step, and demands the same. |

The list of scenarios that are expected to fail is gone, and so is each entry of `seeds.txt`. Both are stricter.

## Narrower claims

- **`dead_candidates_hold_up_no_recovery_or_restore`** now names the candidates as lost, so they do hold up a restore until the operator says so.
- **The storm deletes the replicas' lists of revocations** before `recover` and `open`. So no storm exercises those lists, and only cases do.
- **Three bugs are fixed only in part.** The rest of each has a new expected failure: a disk whose timeline's files are deleted, a snapshot that does not fit, and a revocation that only lost machines saw.

## What could have failed on a starved machine

| Test | The race | The repair |
|---|---|---|
| `bare_hash_repeats_what_an_earlier_release_paid` | A read of a balance does not wait for the history, so the search for a rival could miss the first payment. **A real gateway could too.** | The search now sees all that its gateway has acknowledged. |
| `room_that_is_made_during_a_snapshot_stops_the_replica` | It measured a disk to which a lagging replica still owed writes, and needed three short windows to overlap. | It waits for idle disks, and holds the syncs. |
| `recovery_takes_an_unsealed_snapshot_unasked` | It took the oldest snapshot for the sealed one. | It hides all that may be sealed. |
| `fast_hub_clock_lets_a_refusal_on_the_stream_settle` | Its bug shows only if a recovery ends within 59 s. | It begins again otherwise. |
| `corrupt_offer_hold_key_or_index_is_read` | It judged single calls, restarted from a disk that a flipped buffer may have reached, and could miss a pattern across two pages. | It retries, has a ledger for each flip, and searches across pages. |
| `a_token_past_retention_is_told_once_and_the_read_goes_on` | It killed the replica before or after the floor's snapshot. | It waits for that. |
| `fill_stops_at_a_damaged_pack`, `search_by_reference_cannot_pass_a_lost_pack`, `refused_payment_with_a_since_from_before_the_recovery_settles` | Each had one call or a short deadline. | They are patient. |
| `pauses_of_a_minority_shorten_the_blackout`, `rebuilt_gateway_pays_a_hash_that_0_4_paid` | One had 40 s for five restarts, and the other a single try at an activation. | They are patient. |
| `restarted_replica_ignores_the_limit_of_a_confirmed_ledger` | It confirmed today's date, which stands for its noon. From 00:00 to 13:00 UTC its first step of 23 hours was then confirmed too. | It confirms a time two hours ago. |
| The storm | It deleted a file beside running replicas. | The file may be missing. |

Four cases of `restore` and `archive fill` held on any failure of the command. They now demand the refusal's words, and those of `restore` that its advice works.

## What is left

- `thin_line_carries_no_file_in_the_default_deadline` fails if the machine stands still for most of ten seconds, at any time in about two minutes. That deadline is its subject.
- `rebuilt_gateway_pays_a_hash_that_0_4_paid` must copy its history three times over 20 Mbit/s, each within the kit's patience. `recover_ignores_an_observers_list_of_revocations` needs the observer to answer within 5 s.
- These pass without reaching their trigger if the machine is slow enough, so none can fail for that: the room during a snapshot, the archiver's mark in the log, and the return of the absent replica after two steps of the clocks.
- `status_of_a_paid_uetr_is_not_found_beside_an_observer` demands no answer of 200. `bare_hash_escapes_the_gateways_search` still fails as expected if only one of its three ways does.
