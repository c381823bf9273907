# Changed tests: since 47b0503

These are all changes to existing tests, oracles, cases and CI up to 9bd8d2b, apart from those that only follow a new signature or field. Some of these tests were themselves added after
47b0503. Someone who made none of the changes judged them, **by reading alone unless the row says what was run.**

## Those that were not as strict

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| e0147e2: the simulator allowed `too old` in a gap above a replica's floor, if some replica had rightly given up its top and no running one held that | Only once [Y6](../../bugs/retention/Y6-gap-that-every-peer-let-expire.md) is fixed | **It was not; undone** with that fix in a6f9757, and the rule for `too old` is as it was at 47b0503. It had excused a gap that a replica without retention could fill once it was back, and a status read of a number that is held below the gap. A replica's own word that its gap had expired also let that stay open. Another fix for Y6 needs an oracle without these three holes |
| `every_overload_drains_in_time_and_with_little_waste` is an ordinary test, and no longer searches overloads 40 to 1,599 for another seed that fails | No. The bug that its five seeds showed was fixed: see [H11](../../bugs/consensus/H11-leader-wakes-and-serves.md) | **It was not.** Any failure of the five now counts, but the search had been part of the test. It is back as `the_rest_of_sixteen_hundred_overloads_recover`, which CI did not run at first, and now does. Most of it was **run**, and no seed failed: 40 to 399 on 02b7fa3, and 400 to 1,419 on c62f476. Seeds 1,420 to 1,599 were not run |
| `under_load_a_payment_is_too_old…` no longer demands a statement with no start while the keepers are dead. `a_statement_with_no_start_leaves_out_nothing…` gives that statement 10 s, and first demands one that has a start | Yes. The API promises the earliest block that is retained, so only the wrong answer of [Z3](../../bugs/server/Z3-short-statement.md) could meet that line | **Nearly; tightened.** The second test accepted any error, even `too old`. Now the client may only go on retrying. It was **run**, and passes |
| `one_proof_does_not_let_a_neighbour_watch…` (K3) is an ordinary test, and makes three guesses where it made one | No. The masks gained a salt | **Nearly; tightened.** The old guess is among the three. But any change to the layout of the tree would have made every guess miss, and the test pass. It now first shows that the guess fits while the salt is known. It was **run**, and passes |
| f7ec282: the simulator's deadline of 30 s grew with the backlog behind gateways of 2 KiB | Not shown | **It was not; undone** in 26c196f. `no_client_starves_under_tiny_bounds` is an expected failure as before |
| The outside check lets each command that takes its own number put one claim into the log | It follows [W3](../../bugs/clients/W3-two-holders.md). The command does not print its claim, so the check cannot record it | **Nearly, and kept.** A claim must be a transfer of nothing with a reference of just that form, from a member that ran such a command. There may be no more claims than commands, and each outcome is judged like any other. A claim is not tied to its own command, and counts as sent when the earliest unspent one began. No request that moves money is excused |

## The simulator, planted bugs and CI

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| 056e9ef: a replica that starts after a long pause may refer clients to a peer for as long as that pause lasted, where it would have to say `too old` | Yes. The retention clock needs that long to catch up ([L4](../../bugs/retention/L4-wrong-clocks.md)), so the peer really holds those blocks | Yes. It applies only to the new family `long-pause`, and only to blocks that the peer holds. It excuses no final answer |
| The simulator has families of harder seeds. In them a blank disk may go to a lower term, no disk is set back during a recovery, and a recovery heals everyone | No | Yes. Each of these needs its family, and ordinary seeds draw nothing for them. A replica that has copied a log may now be ambushed in any seed |
| The model checker has a fifth property, and candidates that copy a log. The ledger's model, pinned formats, vectors and golden files are renewed | They follow deliberate changes to the election, [the digest](../../bugs/security/S6-admitted-exposures.md#proofs) and the wire | Yes. The old bounds are searched as before, and the comparisons are still exact |
| `the_blocks_after_a_snapshot_outlast_its_fetch` runs 12 dice with one wipe and a long load, where it searched 600 dice of the scenario's own faults | Yes, by its author's account. After other changes it no longer failed without the fix for [Q5](../../bugs/recovery/Q5-snapshot-chase.md) | Yes. Any violation now counts, and so do five fetches. The old 600 dice were **run** once more with the fix, and none broke any rule |
| On the thin link of `star::delays`, marks wait behind the pieces that they follow, and the test of repeated pieces delivers them again itself | Yes. Marks overtook the pieces, though they share a lane. And the owner no longer repeats a piece, so the second test had nothing to test | Yes. The rates and limits are the same |
| `time-of-a-majority` and `time-without-floor` also turn off the slew. Four other planted bugs follow their code | The slew would make up for a part of each | They are the same mistakes. The first two no longer show that the mistake alone is caught |
| `longest-log` is also planted in the round alone, and in the announcement alone | It had become looser | Stricter. A named unit test must fail for each half, and a failure to compile does not count |
| `.ci/run` runs steps side by side, and gives the clients' tests and the outside check half of the cores each | No | Yes. Every step is there, with the same arguments. **Run** with stand-ins for the steps: a failure in the middle of a function, in a subshell, a pipe or a loop, on half of the cores, by a signal or for a missing command fails the whole |
| Doctored records and storms are judged on more cores | No | Yes. Each is loaded afresh, and must trip the same rule |
| [T9](../../bugs/tests/T9-schemathesis-threads.md): Schemathesis's health check `filter_too_much` is off | Yes. It judges the generator, and not the server | Yes. The seed, the number of examples and the checks of responses are the same. Nothing warns any more if the generator comes to make few valid batches |

## Retention, clocks and backups

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `uneven_retention::`, `a_retention_frees_a_restored_disk…` and `backup_misses_kept_history.py` set `retention_mib` to 4, not 16 | Yes. They wrote about 40 MiB, and demanded that a retention of 16 MiB take the first 32. That is [W13](../../bugs/retention/W13-retention-kept-less.md), which an expected failure forbade at the same time | Yes. The workloads and assertions are the same, and the same segment must go. A setting of 16 no longer frees that full disk, which is a cost of the fix |
| `clocks_that_boot_ahead_stop_holds_from_expiring` measures how long a hold of 3 s lasts, where it compared the `expires_us` of a hold of a minute with the true time | Yes. Its promise is that holds expire. The ledger's time cannot go back, so that figure stays a year ahead even if the hold expires on time | Yes, as to expiry. It allows 30 s where it allowed a day, and forbids an early end too. **Run** on 47b0503, it shows the bug. The figure that members see **is still wrong**, and only `a_start_of_all_with_clocks_that_are_ahead…` shows that now |
| `retention_follows_no_jump_ahead…` and `a_second_start_with_a_clock_that_is_ahead…` moved to `ages::` in `workers`. `retention_does_not_go_by_a_wall_clock…` is gone. `a_ledger_whose_time_is_ahead…` lets 40 s pass before it expects a deletion | No. The retention clock moved to the store, and follows only the monotonic time ([L4](../../bugs/retention/L4-wrong-clocks.md)) | Yes. They start a whole node, and demand exact heights for twice the true rate and for the wall clock's bound. `the_replica_tells_the_archive_the_time` tests the wiring |
| `a_peer_gives_up_nothing_for_a_hole_that_an_unreadable_file_may_fill` keeps a file that cannot be read, where it kept an empty one | Yes. An empty file can fill no hole ([L8](../../bugs/storage/L8-copies-decay-unseen.md)) | Yes. No assertion moved |
| `the_blocks_below_one_that_is_lost_everywhere_can_be_backed_up` is an ordinary test, and passes `--accept-missing` | Yes. A backup that lacks a block must not pass for whole ([L13](../../bugs/storage/L13-one-lost-block.md)) | Stricter. The plain backup must fail. The other must begin at block 1, lack just that block, and restore every other answer |
| `naming_an_older_backup_too_…` waits until each replica has saved a snapshot | Yes. [It raced the first one](../../bugs/tests/T4-starved-tests.md#two-more-tests-that-failed-once-under-load) | Yes. No assertion moved |
| [T3](../../bugs/tests/T3-backup-without-a-majority.md): an outage during a backup fails the test after 10 s again | It had become looser | Stricter |
| `disk_that_loses_its_timeline_is_refused.py` empties both copies of the timeline, and is expected to fail again | Yes. It held only because it spared the new copy, while [Y7](../../bugs/recovery/Y7-disk-that-loses-its-timeline.md) remained | Stricter. The loss of the log and one copy keeps an ordinary test in `workers` |
| `healthy_while_copies_rot` and `one_lost_block_strands_all_older_ones` are back in `check/cases` | No | Yes. The second makes its blocks by transfers, since reads are now paced, and omits backups that it only printed. The case of S4 stays out, since it takes 393 s |

## Recoveries, clients and security

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| Tests of recoveries, the cases and the storm run `kestrel open` after `kestrel recover`. The cases wait for `/readyz` only after that | They follow [S3](../../bugs/recovery/S3-lost-revocations.md) and [Y2](../../bugs/recovery/Y2-closed-replica-says-that-it-serves.md) | Yes. No assertion moved, and `a_replica_that_is_killed_while_it_copies…` runs the advised command again |
| `a_recovered_cluster_serves_only_the_operator…` no longer restarts the survivor when `recover` asks for that | It no longer asks | Stricter. The first run must succeed |
| `a_recovery_keeps_a_revoked_key_out…` is an ordinary test, and makes one direct call. `revoked_key_pays_after_restore` waits until the operator is served | Yes. Any error satisfied the first, and the second ignored how its wait ended | Stricter |
| `with_a_survivor_behind` in `after_recovery.rs` is split in two | No. Two new tests must pay before the survivor stops | Yes. The steps and their order are the same |
| `a_run_succeeds_if_an_earlier_recovery_ends_under_it` opens its pipe without blocking | Yes. It could hang | Yes. No assertion moved |
| `a_peer_that_dials_from_an_unlisted_address…` is an ordinary test. Its peer shakes hands as a dial does, where it made a bare TLS connection | Yes. The [fix](../../bugs/security/S8-stranger-keeps-replicas-apart.md) is in what a dial sends | Yes. The flood is the same, and the peer must also prove its key. The test of a listed address still sends no token, and a member without one is still an expected failure |
| `on_a_quiet_ledger_a_neighbour_cannot_see…` is an ordinary test. It compared three siblings with one pattern, and now demands the same changes in the whole path for six requests | Yes. It would have passed with any other layout of the tree, whatever that leaked | Stricter |
| The other tests in `privacy.rs` watch the victim's leaf through a proof of the victim's second account | The spy's own proof no longer shows that leaf, so they could not have failed | Yes. They see the same hash, and their demands are the same |
| `a_lease_hands_a_client_number_on…` expects number 3 for the second payment. The stand-in ledger of `test_forgetting.py` answers look-ups, and `test_a_logbook_keeps_every_number…` uses it in place of a mock | They follow [W3](../../bugs/clients/W3-two-holders.md) | Yes. The number is still exact, and no other assertion moved |
| Two tests in `test_forgetting.py` have the recovery strike while a binding is on its way | A logbook now [looks before it binds](../../bugs/clients/U1-logbook-after-a-recovery.md), so an earlier recovery leaves no stray binding to test with | Yes. Both assert the order of the ledger's requests. In the test of U2 each of two calls must now be refused, where one sufficed |
| `test_a_payment_that_outlives_its_binding…` is an ordinary test, and its stand-in ledger has timelines | The fix is [a fence at the gateway](../../bugs/clients/W3-two-holders.md#a-payment-that-outlived-its-binding) | Stricter, with a second moment for the recovery. The stand-in now plays the server's half of the fix, so only `payment_outlives_its_binding.py` shows that on real replicas |
| The proxies of `test_missing_history.py` get a certificate of their own from the cluster's authority | Yes. They posed as replicas with `tls.key` alone, which is [S2](../../bugs/security/S2-tls-key-alone.md) | Yes. No assertion moved |
| The settings' tests and the API's fuzz target give their replica a sealed `tls.key`. The cases have other default ports, and print the logs if a bootstrap hangs | A start [refuses any other key](../../bugs/security/U5-unsealed-tls-key.md) | Yes. No assertion or limit moved |
| `old_logbook_hides_payment` is back, and waits until its replica has really stopped | Yes. The payment could slip through before the signal took effect | Stricter. It also demands that the payment is in flight |
| `tls_key_alone_issues_money` is back, and speaks the present wire | Yes. It could no longer fail | Stricter. The missing proof of the signing key must be why it is turned away |
| The other expected failures that became ordinary tests | No. The system was fixed | Yes. They lost their marker and nothing else, except that `the_feed_command_starts_where_the_history_does` demands more |
| The tests of Y6 and V5 are expected to fail again | No. Their fixes did more harm than the bugs, and were undone | Yes. Their assertions are unchanged, and the tests of that harm (R1 to R3) are ordinary ones |

## Later

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| The storm also records what the Python client sends through `_submit_in` | Yes. A logbook now sends by that method, so its requests were missing from the record, and the check called them never sent | Yes. No rule changed. Checked by reading |
| `an_idle_connection_is_charged_for_the_most_frames…` also ends when five connections in a row are refused for the member's memory, and fails after 200 rounds | Yes. Once the idle connections left room for a read but none for another connection, which is what the test is to show, and it looped for ten minutes until it was killed | Yes. The first connection fitted, so only a charge for the idle ones can keep later ones out. The limit of 256 MiB is unchanged. Checked by reading, and then tightened as the reviewer asked |
| Five assertions about a copy of a Rust logbook that has lost expect `Error::Logbook` with the text of `Behind`, where they expected `Conflict` | Yes. They demanded the [wrong answer](../../bugs/clients/W3-two-holders.md#a-conflict-that-was-none) | Each still demands one exact error. Reviewed by reading. `Conflict` was true of a new name, but false of one that the other copy had paid, and the client cannot tell which |
| `test_a_payment_that_the_application_sends_itself…` demands that `Logbook.seq` is refused and writes nothing, and that the logbook has no other public way to a number. The application then uses `submit`, and meets the same recovery | It used a call that is [withdrawn](../../bugs/clients/W3-two-holders.md#a-payment-that-the-application-sent-itself) | Its last assertion, that the invoice is paid once, is unchanged. Reviewed and run. The recovery still comes between the binding and the payment, and it fails if `seq` gives out a number again |
| Eight other uses of `Logbook.seq` in the Python tests, and one in `old_logbook_hides_payment`, call `_bind`, which is the first half of `submit` | Likewise | It does what `seq` did, and no assertion moved. Reviewed: `_bind` makes the same two calls. The case and `test_client.py` were only read |
| The tests of the logbook's heading expect version 4 with its stamp, and refuse version 3. `test_a_sole_holder_sends_again…` expects the timeline's mark before the bindings, and the stand-in ledger has a cluster id | They follow the [new format](../../bugs/clients/W3-two-holders.md#a-copy-that-was-idle-until-past-retention) | The heading and the order of requests are still exact. Reviewed: the order fails if no mark is sent |
| `a_thousand_restores_of_one_backup…` is an ordinary test, and draws from a seeded generator. `a_cursor_outlasts_just_those_restores…` no longer restores again when two tags meet. Other tests use the type `Cursor`, and read its index from JSON as a string | They follow [X4](../../bugs/backup/X4-cursor-after-restore.md#a-tag-that-was-too-short). With fresh draws the first would fail once in 17,000 runs | Yes, by reading. The number of restores and the assertion are the same, and the test without its loop is stricter |
| The proxies of `test_missing_history.py` have a certificate for `*.replica-N.kestrel`, and `test_stream.py` gives its link a name where it gave an id | They follow [S6](../../bugs/security/S6-admitted-exposures.md#floods). No assertion moved | Yes. Reviewed and run. `test_flood.py` fails if the client asks for the plain name |
| The simulator's oracle accepts `too old` for a number in a gap of the replica that answers, if every other replica has given up all of that gap. `gap_that_every_peer_let_expire_stays_open.py` is still expected to fail, and demands that answer where it demanded `history_missing` | They follow [Y6](../../bugs/retention/Y6-gap-that-every-peer-let-expire.md). The oracle knew only of floors, and its rule for all other reads is unchanged | Reviewed with planted bugs. The old oracle was wrong to demand a floor: it fails 4 of 2,500 seeds. With one replica that keeps everything it fails 25 of 4,000, and there no running replica held any block of the gap. The new oracle catches a search that stops at the gap, a number called unused, a wrong height, and a peer that is not waited for. No seed that was tried showed a floor inside the gap, so [a test of its own](../../bugs/retention/Y6-gap-that-every-peer-let-expire.md#test) does. The case is as strict |
| `test_a_deposed_leaders_log_that_passes…` lets the deposed leader order only those requests whose fence names a height that it has, and the stand-in ledger tells heights. It fails if both of the invoice's numbers are used, and has a third case | Yes. It set up the harmful log directly, so a fix that prevents that log could not pass | The old assertion, that number 2 is unused, would forbid the one payment that is now right. All three cases fail if the logbook names no height. Reviewed and run: as strict, since the invoice's two numbers are 1 and 2 |
| The storm passes on the new argument of `_submit_in`, and the tests' batches and requests have the new fields, as zero | They follow [W3](../../bugs/clients/W3-two-holders.md) and [B1](../../bugs/clients/B1-retired-logbook-has-no-fence.md) | No assertion moved. Reviewed by reading |
| `a_wait_for_the_oldest_block_ages_nothing_that_comes_in_time` compares the field `time` of what `History::clock` returns | No. The result now also says [where the clock began](../../bugs/retention/B2-one-peers-clock-ages-history.md) | Yes. It is the same comparison, with the same bound. Checked by reading and running |
| Two tests of the wait for a missing oldest block expect the gap to go one second later, and one of them holds blocks 30 to 99 where it held only block 30 | Yes. An age must exceed the retention, as for any block, and the newest block's time must now [agree](../../bugs/retention/V5-hole-stops-retention-by-age.md) | Yes. Each still demands the exact second. Checked by reading |
| `an_abandoned_batch_is_kept_if_it_was_sent_again…` demands that the leader changes, where it first demanded that the abandoned batch is answered | Yes. A gateway rightly drops that batch once there is a new leader, as it did on each of 12 seeds | It still fails with a single range in place of the set. It would also pass if no successor were elected, though one was on all 12. Checked by running |
| `test_a_payment_that_is_kept_without_its_mark…` uses the same deposed leader and the same assertion as `test_a_deposed_leaders_log…`. `test_the_late_answer…` passes on the fence's height | Yes, the first, for the same reason | The first fails if the logbook names no height. Reviewed and run. The second still fails without the fix for C7 |
| The tests of the logbook's heading and stamp, three in Rust and two in Python, have the stamp's earlier sum too | They follow [C5](../../bugs/clients/C5-mark-that-was-never-sent.md) | The heading is still exact, and both clients demand the same stamp. Reviewed by reading: as strict. The two pinned stamps have different sums, so they also fix their order |
| The storm's judge accepts that a logbook's batch is told "the cluster has been recovered since the batch's timeline" | Yes. Seed 5200 had a binding in flight across a recovery. That answer is documented and was true, but the judge had no rule for it | Only if a recovery overlaps that very call. A doctored record without one fails. Reviewed, and run on made-up calls: a recovery that ends before the call or begins after it excuses nothing. But the rule does not ask whose batch it is, so during a recovery it would also excuse that refusal of a shipped client's plain batch, which names no timeline |
| Three tests of B2 give the rebuilt replica a retention of 70 s, where it had 10 s | Yes. Their guess had run for 31 s, so the blocks were truly past retention ([I6](../../bugs/retention/I6-rebuild-fetches-past-retention.md)) | Reviewed and run: as strict. All three fail without the check of B2, and also if a guess is taken after half of the retention |
| `a_new_key_is_not_the_one_whose_revocation_was_lost` writes the cluster and the timeline into its mark | It follows [C11](../../bugs/command-line/C11-mark-outlasts-a-revocation-elsewhere.md) | Reviewed by reading: no assertion moved |
| The storm's judge excuses that refusal only for the logbook's client number | Yes. It excused any batch of the shipped client | Reviewed, and run on made-up calls: stricter. The refusal is excused only for that client number, and only if a recovery overlaps the call |
| `a_members_reads_take_little_of_the_execution_thread` spares one follower, and allows the others 0.1 cores more than that one takes. It allowed 0.2 in all | Yes. It counted the honest load, whose cost [depends on the machine](../../bugs/tests/T6-reads-on-the-execution-thread.md) | Reviewed and run: the old test was wrong. The new one is stricter where the honest load takes under 0.1 cores, and weaker above that. See [below](T6-members-reads.md) |
| `statement_with_two_starts_is_too_old.py` also asks with a cursor, and with a time that is the later bound. Its first question names a last height | No. It needs a second payment for the cursor | Reviewed and run: stricter. Both questions are too old without the fix, and the old script holds with it |
| `the_blocks_below_one_that_is_lost_everywhere_can_be_backed_up` loses the tenth payment's block only if every replica holds certificates for the two before it. Otherwise it takes a later one, or a new cluster | Yes. It assumed those certificates, which a replica that lagged lacks. The fault that this also showed has [a test of its own](../../bugs/backup/T10-backup-takes-one-replicas-certificates.md) | Reviewed: as strict, together with T10's test, which fails without the fix. No assertion, limit or payment changed, and only the set-up is repeated. The old test was partly right, since it found T10. But its last step needs a second certificate, which nothing promises |
| `a_wrong_verdict_is_noticed_below_every_state_that_retention_has_left` is no longer expected to fail, and opens the history with `spares_blocks`, as a start does | It follows [W11](../../bugs/upgrades/W11-rollback-past-a-snapshot.md) | Reviewed and run: as strict. It fails if nothing is spared, the refusal names block 27, and a sound block 27 passes. Two new expected failures show the cases in which nothing can be spared |
| `without_its_history_a_sole_logbook_goes_on_if_its_mark_was_never_recorded` allows the member four ranges, where it allowed one | It follows [M3](../../bugs/clients/M3-star-against-a-binding.md). The opening now needs a range for its pledge before it writes the stamp. Three are in use, so the mark is still over bound | Reviewed and run: as strict. It still fails without the fix of [C5](../../bugs/clients/C5-mark-that-was-never-sent.md). The opening still waits 4 s after the stamp, and with five ranges it does not |
| After a long pause, a simulated machine that comes back from a power cut resets the connections on which it had sent no response | Yes, for the Rust client, which is the one that it runs. [A real kernel does so](../../bugs/tests/E6-simulator-had-no-resets.md), and no later: the real client dialled again within 3 s in all of 12 cuts. **The Python client [does stall there](../../bugs/clients/E6-first-ping-outlives-a-power-cut.md)** | **Nearly; tightened.** Resets came after pauses of 5 and 12 s too, which need none. They now come only after a pause that outlasts the oracle's patience of 15 s. On `long-pause` seeds 0 to 249, a client that never hangs up fails 34 with the old model, 33 with the first new one, and the same 34 now |
| The simulator's oracle lets retention lag on a replica that was paused with a reading of the wall clock in its archive's queue, for as long again as the pause | Yes. [It rejected true answers](../../bugs/retention/L4-retention-lags-after-a-pause.md). Promise 4 says `too old` "unless another replica may keep more", and `docs/backup.md` already had the clock count only while the replica runs, so naming the pause weakens no promise. Two sentences that left the lag out, even after a restart, now name it | **It was not; tightened.** The run ended while the lag was still allowed, so nothing checked that it ends. Of 400 runs with a stalled archive, a clock that stops for good once it lags failed 140 with the old oracle, and 18 with the first new one. The lag is now allowed only after a pause of over 15 s, and the run goes on until it must be over. Those 140 fail again, and 5 more. The sound system fails none, where it failed 24 |
| `clock_that_is_behind_erases_new_history` waits until retention has taken a payment that is three days old, and for 3 s more. Then every replica must give the new payment's receipt. It waited 60 s for all three to lose it | No, but it took a minute once [Q6](../../bugs/retention/Q6-clock-behind-ages-new-blocks.md) was fixed, and passed if one replica kept the receipt or retention never ran | Reviewed and run: stricter in what it demands. It failed 6 of 6 runs with the fix undone, on a crowded machine. It would miss a deletion that came over 3 s late, which the tests in `early_stamps.rs` would not |
| `each_mistake_names_its_key_and_its_mend` no longer loads a `witness_dir` below a file, and loads a `data_dir` below a device | Yes. That check was [G5](../../bugs/recovery/G5-stray-file-stops-recover.md) | Reviewed: a real start still refuses such a `witness_dir` by name, with 78. That was run by hand, and the change put no test in its place |
| `left_out_history_is_not_served…` and `the_old_clusters_history_does_not_replace…` wait, after their pause, until each replica has answered or ended | Yes. They took [a slow refusal](../../bugs/tests/T11-slow-refusal.md) for a crash | Reviewed and run: stricter, since an exit must now have the code 78. The admin port does open only after the start's checks. With `Lineage::check` ignored, the second test never passes, but hangs. The first passes, because the scrub mends the history before it reads. The change did not cause that, but the test does not guard the refusal |
| `disks_are_repaired_replaced_and_moved…` goes on paying until there is a snapshot to damage or to move | Yes. [There might be none](../../bugs/tests/T12-no-snapshot-to-damage.md) | Reviewed by reading, and run once: as strict. No assertion or fault changed, and the extra payments must survive too. A draft does not count as a snapshot, and a replica that saves none still fails the test |
| `joiner_honours_the_key_of_an_earlier_closing.py` waits until the survivor no longer leads | Yes. It had the race of [T2](../../bugs/tests/T2-recover-races-the-leader.md) | Reviewed and run: as strict. It finds its bug with the fix of [F1](../../bugs/recovery/F1-joiner-keeps-an-older-closing.md) undone. The race keeps a test of its own |
| The tests in `crates/server/src/peers/tests.rs` take only ports that are free for UDP too | Yes. [A replica might have no paths](../../bugs/tests/T13-port-taken-for-udp.md) | Reviewed by reading: as strict. No assertion changed. Another process can still take the port before the replica binds it, but only in that moment |
| `an_idle_connection_is_charged_for_the_most_frames…` waits for the count of refusals after a round that fails | Yes. [That count is published more rarely than it looked](../../bugs/tests/T15-count-that-comes-late.md) | Reviewed and run: as strict. If unsent frames are not charged, it fails after 9 connections, at 273 MiB. It still demands five refused rounds in a row, each with a rise of the count. A refusal in an earlier round can supply only the first rise |
| The planted bugs `deletes-before-floor`, `last-segment-offered` and `no-retention-at-start` were made anew | No. The code around them changed | Reviewed by reading: each plants the same fault |
| The stand-in ledger of `test_pledges.py` has a feed | No. The fix for [M3](../../bugs/clients/M3-star-against-a-binding.md#a-retirement-hid-the-pledge) reads it | Reviewed and run: as strict. No assertion moved, and 13 tests of that file fail if the feed is not read |
| `a_binding_that_only_some_replicas_call_too_old_lets_one_copy_go_on` goes on with a retirement. The active copy writes the name `invoice` before the recovery | No. A retired logbook takes no new name | Reviewed and run: stricter. The active copy would give `invoice` the same number as before, and the new part fails if the feed is not read |
| `a_start_that_applies_a_retention_frees_the_spared_blocks_too` now runs on a disk that is at its quota | It stood for that case with a disk that had room, where a start now spares the blocks ([W11](../../bugs/upgrades/W11-rollback-past-a-snapshot.md)). Its assertions are the same | Reviewed and run: as strict at a quota, where it fails without the probe, and if the start spares in spite of the probe. The old test was not wrong, but its rule has changed on purpose. Under a quota with over 1 MiB left, a replica may now stop once before the files go, which `a_worker_that_reaches_a_quota_removes_the_spared_files` covers |
| `assert_stalled`, in the tests of bootstrapping, gives a replica 10 s to state its reason, where it looked once | Yes. [A replica counts only the peers that it hears](../../bugs/tests/T16-readiness-in-a-silence.md). With its peer paused, one truly said `not yet trusted` | Reviewed and run: as strict, except for those 10 s. It fails if `/readyz` never gives the reason, gives another or answers 200, and if the notice is never logged. A reason that was given in only one answer of ten passed, so the test now demands it five times in a row, and that fails too |
| `a_wrong_guess_is_never_shown_and_is_undone` begins again with a new cluster if the replica that it cuts off did not lead, or its term has risen. It fails after five clusters | Yes. [A leader may hand over at any time](../../bugs/tests/T17-lead-moves-before-the-cut.md), and the minority then has nobody to order a guess | Reviewed and run: as strict. No assertion or limit changed, and a failed assertion is never retried. It fails with `speculative-read.patch`, with `rollback-keeps-numbers.patch`, and with replicas that do not speculate. A cluster that is given up skips the checks of the rollback, but the test passes only once another has met them |
| `python_dial_through_a_proxy_outlives_a_power_cut` and `refused_batches_use_the_execution_thread` are no longer expected to fail. `check/cases/cluster.py` gains a `Proxy` | No. They follow the fixes for [E6](../../bugs/clients/E6-dial-outlives-a-power-cut.md) and [Q10](../../bugs/server/Q10-valid-refused-batches-use-execution.md) | Reviewed and run: stricter. Neither script changed, and each finds its bug in the code of c2407c0 and holds now. Nothing that `cluster.py` already had was changed |
| `python-logbook-skips-fsync.patch` and `last-segment-offered.patch` each have a new line of context | No. The code around them changed | Reviewed: each plants the same bug. The first was run, and its test still fails |
| `young_blocks_are_offered_after_reads_of_them_have_failed_for_a_while` is an ordinary test. `random_ages.rs` checks the offers in every history, and lets less than one segment of young blocks be left out, where it let two. Q12's test builds the same chain with a shared function, and the planted bug `last-segment-offered` was made anew | No. They follow [F8](../../bugs/retention/F8-undated-segments-not-offered.md) | Reviewed and run: stricter. The new limit implies the old one, for the same seeds, and Q12's chain is the same. Tests fail if no opening is read, if a failed read is final, and with `last-segment-offered.patch` |
| `an_old_segment_is_offered_only_until_it_can_be_read` runs the scrub once the reads work again, as each tick of a replica does | Yes. It demanded that retention itself repeats a failed read, which was [a stall](../../bugs/retention/F8-undated-segments-not-offered.md#a-second-engineers-attack) | Reviewed by reading: as strict. The assertions are the same, and the scrub runs only after a read has failed. Its author saw it fail if no opening is read, and if a failed read is final |
| `left_out_history_is_not_served…` and `the_old_clusters_history_does_not_replace…` demand that each replica exits with 78, gives the reason, and leaves its history as it was. They no longer pause first | Yes. They also accepted a replica that served the right history, although the guide promises [the refusal](../../bugs/tests/T11-slow-refusal.md#neither-test-guarded-the-refusal) | Stricter: of the two outcomes that passed, one is left. With the result of `Lineage::check` ignored, both now fail within 8 s. Before, one passed and the other failed after two minutes. Reviewed and run: the old tests were weak, the new ones are stricter, and the outcome does not depend on timing. The old cluster's file is refused by its head, and the left-out file by any one of some 300 blocks, before the history or a port is opened. Both passed 39 of 39 runs, six of them three at a time on one core, and failed both runs with the check ignored. The left-out file is also refused if it replaces a sealed segment, lies beside an unfinished index, or is cut short |
| The storm's judge accepts "no replica has reached that height" of a token or a receipt's place that a recovery made void ([T18](../../bugs/tests/T18-judge-rejects-a-void-token.md)) | Yes. All 21 reads named heights 1,281 to 1,283, when the recovery had kept 1,221 and nobody had been told of more than 1,262 since. Three were attempts inside the Python client, which then read again and gave the application a true answer. Had the error reached the application, its process would have crashed and failed the check | Yes, after a review tightened it. It had excused that text under any status code, and a height that a later recovery kept if an earlier one kept less. The record that failed holds under the tighter rule, and each of the five doctored refusals was rejected when applied to it. No new storm was run for the review |
