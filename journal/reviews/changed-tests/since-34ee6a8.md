# Changed tests: since 34ee6a8

These are all other changes to existing tests, oracles, harnesses and CI, apart from those that only follow a new signature or field. Someone who made none of them
judged them **by reading alone: nothing was run.** Some of these tests were themselves added after 34ee6a8.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| [T7](../../bugs/tests/T7-check-chokes-its-own-flood.md): in the outside check, keys that will be revoked have their own connections, and the flood waits for its replies | Yes. The flood left because replies were slow, which rule 4 of `Submit` forbids | Yes. Its size, the rates and the limits are the same, and a batch that gets no reply now fails the run |
| T7: the check's ordinary clients retry more patiently while answers are slow | No. The slowed episode passes without this change; T7's page has the runs | **It was not; undone.** It eased the storm of retries on a slow cluster, in every episode |
| The outside check excuses a batch from "in order, in one block" if one of its requests was ever over bound | As to one block, yes: the rest is recorded by a later attempt | **It was not; tightened** in 5a1b942. It had excused the order too, which is [W12](../../bugs/server/W12-batch-order.md). The check's model now has W12's rules, and still compares each verdict exactly |
| The outside check's model learns suspensions, retirements and limits. A storm's judge learns the cursors that name a timeline | No. They follow new kinds of client and [W7](../../bugs/recovery/W7-cursors-after-recovery.md) | Yes. Each new answer passes only where the model or the recovery explains it. Fewer pages of feeds are judged after a recovery |
| `a_forged_backup_is_refused` expects a forged opening to be refused by its header | It follows [S5](../../bugs/security/S5-openings-under-no-hash.md). The fuzz target became stricter too | **It was not; mended.** That forgery was the only test of the comparison that `kestrel audit` makes after it executes a block. 2c6123d adds a test of that |
| `under_load_a_payment_is_too_old_only_once_no_replica_keeps_it` | Yes. It demanded `too old` while the keepers were dead, which is [L9](../../bugs/retention/L9-too-old-while-keepers-are-down.md) | The old demand is kept for when all are trimmed, and backups are checked too. **While the keepers were dead it made one kind of request, where it had made four; restored.** Each replica must now answer all four with a referral |
| The expected failure for latency after an overload became a test of three seeds | No. The bug that those seeds showed was fixed | **No.** It used to search 1,560 overloads for another such seed, and that search was not repeated |
| Five cases left `check/cases` | `tls_key_alone_issues_money` spoke the old wire, and could no longer fail. `old_logbook_hides_payment` gave the wrong verdict in one run of 30. Three were only slow: those of L8's decaying copies, L13 and S4 | **No,** though none was in CI at 34ee6a8. Each of these bugs keeps tests of its own. The unsteady case was dropped, and not mended |
| The simulator's oracle of retention | Yes. It let a majority call a block too old, which is L9 | Stricter about `too old`: all replicas must lack the block, and blocks below a gap count as kept. A first form excused every run with a wrong clock, and was tightened. Now a replica may refer elsewhere only for blocks that a peer holds because its clock is behind, which [L4](../../bugs/retention/L4-wrong-clocks.md) needs |
| The simulator excuses `Fatal::Replaced` | No. That way to stop is new with [L6](../../bugs/recovery/L6-replaced-replica.md) | Yes. Only a machine that has returned to a disk that it left behind may stop so. It must still recover, and must still not believe a superseded marker |
| `a_majority_of_wall_clocks_has_the_last_word…` waits as long as the step is large | Yes. It demanded the jump that is L4 | Yes. It has the same 300 ms, three sizes of step, and forbids an early jump. It looks 2 s after the wait, where it looked 1 s after the step |
| `clocks_that_are_all_wrong_for_a_while…` made its second hold only after the clocks were right | No | **It was not; restored** in ea6b066, which mended the system |
| `with_any_replicas_down_the_worst_site…` is an expected failure, and stops at the first miss | An ignored test demanded nothing | It has the same sets and limit. But a miss of any size satisfies it, so it does not guard against getting worse |
| a2ddc47: `a_cursor_from_among_the_lost_blocks…` kills the survivor before the network heals | Yes. The healed network delivered the lost blocks, so the cursors were rightly accepted | Yes. No assertion moved, and each lost cursor must still be refused |
| Two tests of crashes in `workers` run as replica 2, not 0 | Yes. The rig gave replica 0 its own signature of blocks that its log never had, which [L7](../../bugs/storage/L7-log-cut-short.md) rightly takes for a loss | Yes. The faults and demands are the same |
| Tests of restores run `kestrel open`, and most tests of recoveries drop `--closed` from the advice | They follow [S3](../../bugs/recovery/S3-lost-revocations.md) | Yes. They run the command that they ran before, and `lost_revocations` follows the whole advice |
| 63d6e3a: `a_replica_that_is_killed_while_it_copies…` drops `--closed` too, after it failed once with it | Not shown. The command said that 0 of 3 replicas had been told, and the cause is not known | It runs the command that it ran at 34ee6a8. **But that is no longer the command that is advised,** and the failure of the advised one is not explained |
| c0b28ed: the expected failure of W11 became two tests | No. The system now notices the old test's wrong result | Stricter. The old case must now end with 65, and a later release remains an expected failure |
| e477277: the planted bug `longest-log` is planted in the announcement too | Yes, by its author's account. The announcement now makes up for a fault in the round alone | It is the same mistake in both places. A fault in the round alone is no longer shown to be caught |
| The logbook's tests expect format 3, and `a_replica_that_lags…` warms up on another client's number | They follow [W3](../../bugs/clients/W3-two-holders.md) | Yes. A file that was cut is compared by its names and heading, and no longer byte for byte, but it is then opened again, which checks each line's checksum |
| `a_proof_is_not_returned_unless…` has three replicas, and the proxies of `missing_history` prove the signing key | Yes. Both relied on [S2](../../bugs/security/S2-tls-key-alone.md) | Yes. No assertion moved |
| `what_a_majority_certified…` no longer avoids a snapshot of the last block | Yes. It steered around [W11](../../bugs/upgrades/W11-rollback-past-a-snapshot.md) | Stricter. A fourth case forces that snapshot |
| The ledger's model, the model checker, pinned formats, versions and golden files; `builds.rs` spoils from byte 16 | They follow deliberate changes to the rules, the protocol and the formats | Yes. The comparisons are still exact |
| A failed sync of the simulated disk drops its writes, the workload has hostile bytes, tests may not skip themselves in CI, and CI runs a storm and the cases | They missed bugs | Stricter. No step or limit was taken out. The workload changes what every seed does |
