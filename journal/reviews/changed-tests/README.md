# Tests that were changed after they failed

When a fault test fails, the system is what gets fixed. A test that is itself wrong may be replaced by one as strict, and
then someone who did not make the change checks it. These are a second engineer's verdicts. Several changes were made
before their test was first committed; those are judged by the test as it stands and by its author's account.

Each change has a page of its own, with the old test, the new test, the reason and the verdict. The early pages cover many changes each.

<!-- `check/docs --write` generates the rest of this page. -->

- [Changed tests: the review of T6's test](T6-members-reads.md).
- [Tests changed when a majority came to set the pace](a-majority-sets-the-pace.md).
- [A repeat's earlier place within a batch](a-repeat-within-a-batch.md).
- [Lists that an answer leaves out, in Java](absent-lists-in-java.md). The check that a generated client keeps all of every answer now lets `notices` and `closes` come back as empty lists where the answer had neither. An independent check found it as strict as before.
- [Tests changed for instructions from before a recovery](after-a-recovery.md).
- [The overload of all links, in packets](all-links-in-packets.md). A scenario had lost its stricter network. That is back, as one test that passes and one that is expected to fail.
- [Tests that the announced growth changed](announced-growth.md).
- [A bad release whose last block has a snapshot](bad-release-at-a-snapshot.md).
- [Tests changed for the relaxed interval and for coalesced votes](batching.md).
- [The case of a blackout with a broken link pays through the follower](blackout-pays-through-the-follower.md).
- [Two cases follow the advice of an error](cases-that-follow-an-error.md).
- [A test of recovery waits for its own block](change-that-only-the-last-disk-holds.md).
- [Tests that changed with the claims of files](claims-of-files.md). Four tests relied on a reused name or on advice that was unsafe. Each still reaches its trigger.
- [Tests changed for copies of files, lost details and early dates](copies-and-late-instructions.md).
- [Tests that demanded four copies](copies-become-parity.md).
- [`--cut` without `--revoked`](cut-without-revoked.md).
- [Tests that followed deadlines, new fields and fixed bugs](deadlines-and-plumbing.md).
- [A trace's offers may have details](details-in-traces.md).
- [The doctor of a search by id](doctor-of-found-payments.md).
- [Doctored records that hold offers](doctors-and-offers.md). The doctors of `check/tests/test_doctored.py` that alter an answer or a receipt now pick one of a request. New doctors alter those of offers.
- [Tests that the rule of doubt changed](doubt.md).
- [Tests that changed when more doubtful amounts were refused](doubtful-amounts.md). Two unit tests of the CSV reader gave it files that are now refused.
- [Tests that changed when holds moved to elapsed time](elapsed-time.md).
- [The time that the packages' machine may run](emulated-machine.md). The emulated machine is ended after 1,800 s in place of 900. No assertion has changed.
- [Tests that changed with the end of rules 2](end-of-rules-2.md). The release before this one is now 0.3.0, and [rules 2 end by themselves](../../decisions/end-of-rules-2.md). Cases were ported where their promise stands, and deleted where they needed a running replica or command of 0.2.0 beside this release.
- [Tests that changed with epochs](epochs.md). The log's pinned digest changed, and two simulator or ledger fixtures learnt of epochs. No older fault test's limits or seeds changed.
- [Equal proposals became one request](equal-orders.md).
- [Tests that changed with the shorter manual](examples-of-the-manual.md). The manual links to its long examples and abridges their output. CI still runs each, and `clients/python/tests/outputs.md` pins the whole output.
- [The rival executors' test of openings](executors-openings.md). `experiments/executors/tests/against_model.rs` sorted the ledger's openings and not the model's, so it failed. It now sorts neither.
- [Tests that changed with the fixes for fast and corrected clocks](fast-and-corrected-clocks.md). Five expected failures now pass, and the simulator's oracle has a margin that only a new family of seeds uses. A second reader found them as strict, but the new family loose: it has no upgrades and few other faults.
- [Tests that changed when logbooks began to fill lost refusals](filled-refusals.md). Two tests demanded that nothing be sent for a refused name after a recovery. They now demand exactly one transfer of zero.
- [Tests that changed with format 2](format-2.md). The golden tests of 0.1.0 moved to the frozen reader, five tests name another version, and two tests of unreleased TLS files changed.
- [A full disk is freed only as far as a majority has come](full-disk-needs-a-majority.md).
- [Changed tests: harnesses](harnesses.md).
- [Tests of hashes, claims and fast clocks](hashes-and-fast-clocks.md). Three expected failures now hold, and one test demanded that two ways bar each other.
- [Changed tests: a header covers its block's bytes](header-covers-its-block.md).
- [Two tests that told a leader of an hour which no clock showed](hearsay-about-time.md). Both altered a message to claim an hour while all clocks agreed that none had passed, and demanded that the leader believe it. That is now a refused lie, so their clocks no longer contradict it.
- [Tests that changed when history came to be given up only by name](history-by-name.md). `floor raise` and `restore` must now name what they give up, and an archiver's key is bounded.
- [The filters of payment ids are replaced](id-index.md).
- [Tests that changed with `since`, answers to offers and logbooks](ids-and-logbooks.md). Cases about retention moved from rules 2 to the trial rules, and tests of deleted fallbacks went.
- [The id of a row that names its payee by IBAN](ids-of-files.md). `the_ids_that_are_made_never_change` expects the payee's IBAN in one of its four names, where it expected the account. It is as strict.
- [Tests changed for ids past retention](ids-past-retention.md).
- [Tests that changed with the keyed sums](keyed-sums.md). The tests of the two trees went with the trees, and those of balance proofs now ask a block for each proof.
- [Tests that changed with the lanes and the framer](lanes.md).
- [The last changes to tests for release 0.3.0](last-changes-of-release-0-3.md). A second reader found all as strict as before, but for one more excused seed and one reopened bug. An excuse in the logbook's stories was too wide, and is now pinned to its two seeds.
- [The oracles of time, and of upgrades](late-holds.md).
- [Tests that the lean benchmark changed](lean-benchmark.md).
- [The outside check names the timeline when it reads the log](log-pages-name-their-timeline.md).
- [Tests changed when the logbooks moved to payment ids](logbooks-on-ids.md).
- [The archive's name is removed five times](lost-name-is-removed-five-times.md).
- [Tests changed for a majority of witnesses, and for lost voters](majority-of-witnesses-and-lost-voters.md).
- [The simulator's operator corrects the clocks, and its check of recency is exact](mistimed-blocks-and-recency.md). The simulator demanded progress in one stall that the guarantees allow, and now follows the runbook for it. Its check that a replica is as current as it claims is stricter.
- [The outside check no longer accepts `invalid` for a mistimed transfer](mistimed-is-not-invalid.md). The outside check now holds every `INVALID_ARGUMENT` to its promise, and expects the rest of a batch to be mistimed under rules 3.
- [One claim in `claims_never_change` has another name](name-of-an-id-claim.md).
- [Tests that changed with the names and totals of files](names-and-totals-of-files.md). Cases of files now name CSV and state its total. Those that expected an edit to be paid expect a refusal, and then follow its advice.
- [Tests changed for the names of payments](names-of-payments.md).
- [Tests that relied on a logbook writing a name at once](names-written-after-the-check.md). A logbook now writes a new name only after its check, so tests that need the name in the file write it explicitly.
- [Tests changed now that observers count as holders of blocks](observers-ways-out.md).
- [Tests that changed with offers, events and funding](offers.md). One refusal is gone by design, and four new ones are exempt from two lists of what traffic must show.
- [Tests changed for the one floor](one-floor.md).
- [Tests that changed with the command line's JSON](one-json-form.md). Tests that read `--json` follow its new names and its numbers in strings. The migration test translates the answers that release 0.1.0 recorded.
- [Schemathesis and the open schemas of answers](open-answers.md).
- [Tests that changed with the refusals of `open` and `recover`](openings-and-approvers.md). Tests that opened a cluster beside a revoked key, or relied on a missing `approvers.toml`, now take the documented step.
- [Tests that now send an order](orders-for-what-cannot-be-undone.md).
- [Changed tests: other tests](other-early-tests.md).
- [Tests that changed when messages began to carry their parties](parties-in-files.md).
- [The set-up of a case paused leaders too briefly to cause elections](pauses-that-cause-no-election.md).
- [Seeds and stored bytes that were pinned under rules 2 stay under them](pinned-under-rules-2.md).
- [The printed `open` repeats `--key`](printed-open-repeats-the-key.md).
- [The simulator's check of proofs below the floor, and its dice for the relaxed interval](proofs-below-the-floor.md). One excuse of the history's oracle asked peers for evidence that they had rightly deleted. One setting has dice of its own.
- [Proofs from observers, and the names of silent members](proofs-from-observers.md).
- [A rebuilt replica takes the operator's copy](rebuilt-replica-takes-the-operators-copy.md).
- [Recoveries name what they give up](recoveries-name-their-losses.md).
- [Tests that changed when renaming stopped changing ids](renamed-messages.md). One case expected a renamed message to pay rows whose ids were in use. It now expects a refusal.
- [Tests changed for resolving by block, and for K5](resolving-by-block.md).
- [The restart that a storm excuses](restarts-in-a-storm.md).
- [Tests changed for restored memory](restored-memory.md).
- [Changed tests: the retention clock and the agreed time](retention-clock.md).
- [A return that is ordered before its payment](return-before-its-payment.md). For a while, the outside check's model accepted `unknown_payment` for a return that was first ordered in an earlier block than its payment.
- [The test of a revoked key's payment in a recovered log](revoked-keys.md).
- [Changed tests: round two](round-two.md).
- [Tests changed for the verdicts of rules 3](rules-3.md).
- [Tests that changed with the checks of a change of the voters](safe-growth.md). Five tests made a change that is now refused. Each does as the refusal says, and keeps its faults and its checks.
- [Three new scenarios of stragglers were changed after they failed](scenarios-of-stragglers.md).
- [Tests changed for the scrub's alarm and the survey's runs](scrub-raises-an-alarm.md).
- [Tests changed for sealed snapshots](sealed-snapshots.md).
- [The second reading of the tests that changed after `2d5012a28`](second-reading-of-the-last-open-bugs.md). No limit, seed or workload of a test that passed was loosened. A few claims are narrower. Twelve tests could have failed on a starved machine, and one at half the hours of the day. They were repaired.
- [Fault seed 10809 is expected to fail](seed-10809.md).
- [The seeds that are known to fail, under rules 5](seeds-under-rules-5.md).
- [Tests changed for settlement and expiries under rules 5](settlement-under-rules-5.md).
- [Tests changed for the shares of a gateway, and for the port's fuzz target](shares-of-a-gateway.md).
- [Tests that changed with short blocks](short-blocks.md). Five unit tests of the flow controller follow its new constants, and one planted bug went with its rule. One new scenario was narrowed after it failed on other seeds.
- [Two tests changed with the rules for sick gateways](sick-gateways.md).
- [Tests that changed with signed batches](signed-batches.md). One expected failure became two passing tests, and the tests that use bearer keys now say so.
- [Changed tests: the simulator](simulator.md).
- [Changed tests: since 05ba69b](since-05ba69b.md).
- [Changed tests: since 26d5e15](since-26d5e15.md).
- [Changed tests: since 34ee6a8](since-34ee6a8.md).
- [Changed tests: since 47b0503](since-47b0503.md).
- [Changed tests: since 66949ec](since-66949ec.md). No limit was loosened without a record, but one recorded change had left a scenario unable to fail.
- [The case of a slow uplink waits for its load](slow-uplink.md).
- [Smaller changes to tests since 0.2.0](smaller-changes-since-0-2.md). A second reading compared every older test with 0.2.0, and every case with its finder's script. These changes had no page, and none is looser.
- [Three tests whose fixtures no longer fitted](smaller-snapshots.md). Smaller snapshots, renamed threads and a longer greeting each broke a fixture. No assertion, limit or seed has changed.
- [Snapshots keep their pace](snapshots-keep-their-pace.md).
- [Tests that changed with the fixes to stalls, and two oracles that are strict again](stalls-of-the-core.md). Two cases waited for the very bug that they show, and two tests pin the wire version. Two excuses of the simulator are narrower.
- [Tests changed for the status page, a fork under a lost pack, titles and killed commands](status-and-forks.md).
- [The checks that release 0.2.0 loosened are strict again](strict-again.md). An audit found eleven groups of checks that had been loosened or never run, K94 to K104. This page says what each now demands, and what it still excuses.
- [Tests that changed when salts began to name their leader](tagged-salts.md). Other salts give other hashes, which move every seed. Two expected failures that rested on one seed each are now scripted.
- [Changed tests: three changes that the record lacked](three-unrecorded-changes.md).
- [The paused leader, and the lone fast clock](time.md).
- [Tests changed when requests were bound to their timeline](timelines.md).
- [Tests that changed with the search for unclaimed payments](unclaimed-payments.md).
- [The scenario of unconfigured links also runs seed 0](unconfigured-links-on-two-seeds.md).
- [The oracle of elapsed time, before a ledger's first date](undated-blocks.md). A block without a date need count no time, and must have no open hold.
- [Tests that changed with the records of unfinished commands](unfinished-commands.md). An issue now needs a name, and a payment command sends nothing while an equal one has no outcome. Tests that relied on the opposite were adapted.
- [The changes of release 0.4.0's tests that had no review](unreviewed-changes-of-release-0-4.md). What an audit found weaker is restored, or has an expected failure. Three unit tests are sound. The storm's judge has one excuse that is too wide, which its traffic did not reach.
- [Changed tests: tests that failed now and then](unsteady-tests.md).
- [Tests changed for whole answers](whole-answers.md).
- [Whole files on a thin line](whole-files-on-a-thin-line.md).
- [The tests of W11 and V4 move to the archiver](wrong-results-move-to-the-archiver.md).
