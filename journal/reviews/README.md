# Reviews

Each review attacked a change, and was not made by that change's author. A finding that got no number of its own is on the page of the bug whose fix it was in.
[Tests that were changed after they failed](changed-tests/README.md) have an index of their own.

<!-- `check/docs --write` generates the rest of this page. -->

- [Changing the voters](changing-voters.md). No payment was lost or answered wrongly. `status` could call a released voter erasable while it held the only copies of some history, and an interrupted `salvage --from` left no mark. Both are fixed. So is the wait of a second at a change.
- [A check of aliases, tokens and instructions from before a recovery](check-of-aliases-and-recoveries.md). Two independent tests on real processes found ten faults in these fixes. Eight are fixed, and two are known issues.
- [The check of details, the rule of doubt and the index of ids](check-of-details-and-doubt.md). Aimed cases found nine bugs, of which two paid twice and one reported a payment that was never made. All are fixed, but for one stated limit. No record of clients under faults showed a lost payment, a second one or a wrong answer.
- [The check of old payments, keys in tokens and the last fixes of 0.4.0](check-of-old-payments-and-tokens.md). Aimed cases found that a damaged outline was never made again, and reproduced the connector's second payment of a prompt copy. Both are fixed.
- [An attack on the fixes to the operator's tools](check-of-orders-and-openings.md). Tests on real processes found six faults in the new guards. In three, `recover` or `restore` gives up a payment without naming it, which refutes that stated limit as it is worded. In one a revoked key pays again. Pooled accounts, the checksums of rows and the orders for the date and the floor held.
- [The first check of the promises of release 0.2.0](check-of-release-0-2.md). Two promises were broken, and both have since been fixed. No payment was lost or answered wrongly. The judge had become more lenient in four places, of which three are tightened.
- [The last check of the promises of release 0.3.0](check-of-release-0-3.md). No record that could be judged showed a lost or a second payment. One storm left a record that could not be judged.
- [A check of the core, the connector and the operator's tools of 0.4.0](check-of-release-0-4-under-retention.md). Three independent checks on real processes found 16 faults in 0.4.0, and none that loses a payment in the core. A fourth found four in the repairs of recovery.
- [The check of the redesigns of release 0.4.0](check-of-release-0-4.md). Aimed cases found ten bugs, of which four paid twice or used one credit twice. All are fixed. No record of clients under faults showed a lost payment, a second one or a wrong answer.
- [The check of the connector, the reactor and the other late changes of 0.4.0](check-of-the-connector-and-the-reactor.md). Aimed cases found three bugs that paid twice, and one wrong status. All are fixed. No record of clients under faults showed a lost payment, a second one or a wrong answer.
- [A check of the fixes to the core](check-of-the-dates-gain.md). Tests on real processes found three ways in which the date still gained a second day unconfirmed, and one new stall. The three ways held in one run each after a fix. The stall remains. No payment was found lost or paid twice.
- [A check of the searches for rivals and copies](check-of-the-search-for-rivals.md). An independent test on real processes, at ad17780a2, found ten faults. Five pay twice, four refuse a sound payment, and one is a cost. Races between the ways held.
- [The checks of the promises, up to release 0.1.0](earlier-checks-of-the-promises.md). The runs and the verdicts of each check from 34ee6a8 to fb52435d, with the promises as they were worded then.
- [A fifth review of recovery](fifth-recovery-review.md). Files that were left out of a recovery spread from one replica to the others.
- [A second review of files, settlement models and the new indexes](files-and-settlements.md). Two ways in which CSV paid wrongly are ended. Nothing was found in the settlement models, or in making the indexes of 0.2.0 again.
- [Review: payment files, live feeds and the filters of payment ids](files-feeds-and-id-filters.md).
- [Five arguments that a loss cannot be ended](five-arguments.md). The core of each argument stands. But several known issues that were filed under them are costs that could be paid, and not impossibilities, so they must not be stated as such.
- [Following the manual from a fresh clone](following-the-manual.md). The guides and the runbook for a lost site work, and no slip lost or doubled money. Copied `curl` lines could give a signing key away, and three pieces of advice in an emergency were wrong. All are fixed.
- [The fourth check of release 0.2](fourth-check-of-release-0-2.md). Aimed cases found four bugs, of which two paid twice. All four are fixed. On the final code no answer was wrong, at a million transfers a second too, but one run gave up waiting for a flood.
- [A review of the hard bounds](hard-bounds-review.md). Four findings and their fixes. A response's headers are bounded, accepting never pauses for all, and the backstop closes at most one heavy member for each step of growth. A second review's six findings are fixed too.
- [The last check of the promises of release 0.4.0](last-check-of-release-0-4.md). Sixteen recorded runs with 2,284,652 calls showed no lost payment, no second one and no wrong data. Four runs failed: one showed a wrong error of a statement, which has since been fixed, and three were too slow for reasons given here.
- [Review of the migration, whole answers and genesis files](migration-and-whole-answers.md). No acknowledged payment was lost. Two faults of `kestrel migrate` and three partial answers were fixed.
- [The new fault seeds of release 0.2.0](new-seeds-of-release-0-2.md). Of 200,000 new seeds, 12 failed. None lost a payment or gave a wrong answer.
- [The new fault seeds of release 0.3.0](new-seeds-of-release-0-3.md). The failures showed six new bugs. One lets a restored machine go unnoticed, one ends holds late, and four stall or restart a sound replica. Results differed only after a machine was restored with its memory. Five failures are not explained.
- [The new fault seeds of release 0.4.0](new-seeds-of-release-0-4.md). Of 200,000 new seeds, eight failed. Three show two new bugs, of which one stalls and one refuses a start and is not explained. Two are a known bug, and three are stated limits. None showed a lost payment or a wrong answer.
- [A review of observers and the data path](observers-and-the-data-path.md). Three defects were fixed: no observer could start in a restored cluster, one went on trusting a removed source, and one message could take about a hundred megabytes.
- [Promises that the shorter manual lost](promises-that-the-manual-lost.md). Of 39 promises that were weaker or gone in the manual of 0.4.0, those that the product keeps are back. Each of 29 contradictions is ended, or is an open bug.
- [A review of the tree for balance proofs, and of the fixes at the edge](review-of-balance-proofs.md).
- [A review of the changes for crowds](review-of-crowds.md). A client whose nearest replicas were down could wait 12 s to redial the others, and an election left a long send interval behind. Both are fixed.
- [A second review of the last fixes to flow control and spreading](review-of-flow-and-spreading.md). Neither fix can lose or change a transfer. Four defects of latency or memory were fixed, and three small costs remain.
- [Review of payment ids, logbooks, offers and funding](review-of-ids-and-offers.md). The rules held. The defects were in the conversion of old logbooks, the search's cursor, `since` and the command line's advice.
- [A review of the links' windows and four other fixes](review-of-link-windows.md).
- [A review of restored memory, elapsed time and the date](review-of-memory-and-time.md).
- [A review of the first repairs](review-of-repairs.md).
- [Review of resolving by block, and of the fix for K5](review-of-resolving-by-block.md). No wrong answer in 800,000 repeats. One member could hold up the others' lookups, which is fixed.
- [A review of retention by age](review-of-retention-by-age.md).
- [Review of returns, funding and the close](review-of-returns-and-the-close.md). Nothing lost or doubled money. One mistyped date could bar a day's close, a gap hid the days above it, and two named seeds no longer guard their bugs.
- [A review of seals, balance proofs and coming back](review-of-seals.md).
- [A review of signatures, roles and orders](review-of-signing.md). A refused order could still give a newcomer another member's money, and one stolen key could bar the order that revokes it. Both are fixed. No way to forge or repeat a signed request was found.
- [A review of the fixes to stalls, returns and link pacing](review-of-stalls-and-pacing.md). No loss, wrong answer, crash or stall was found. The changelog understated what the limit on positions does to a migrated ledger.
- [A review of the fixes to retention, backups and starts](review-of-store-fixes.md).
- [A review of the archive and the floor](review-of-the-archive.md).
- [A review of the repairs at the edge](review-of-the-edge.md).
- [A review of three changes to the election](review-of-the-election.md).
- [A review of the logbook's fence, and of the clients' repairs](review-of-the-fence.md).
- [A review of the last repairs](review-of-the-last-repairs.md).
- [A review of the verifier's lanes, the lean executor, the export and the deep pipeline](review-of-the-lean-executor.md). One rebuilding replica could make a file pass over an earlier payment, a brief queue could starve a member, and the export could advise deleting sound rows. All are fixed. Nothing was found that gives two replicas different verdicts or hashes.
- [A review of the logbook's marks](review-of-the-marks.md).
- [A review of the verifier, the client's signer and the bounds on block times](review-of-the-verifier-and-times.md). The verifier, the signer and restarts held. Four wrong clocks can stall the ledger after they are corrected. That is now a stated limit with a way out, and one promise in SECURITY.md is corrected.
- [The second check of the promises of release 0.2.0](second-check-of-release-0-2.md). No promise was broken in four runs under faults, with ids, offers, observers, spreading and signatures. The judge could crash on a false record, and lacked tests of its new rules.
- [Second review of payment ids and offers](second-review-of-ids-and-offers.md). The [first review's](review-of-ids-and-offers.md) fixes held. Three wrong answers remained, at the edge of retention and in `since`.
- [A second review of the fixes to retention, backups and starts](second-review-of-store-fixes.md).
- [A review of settlement under rules 5](settlement-under-rules-5.md). An independent test of [the invariants](../decisions/settlement-invariants.md) on real processes found three faults and one misleading message. All are fixed.
- [A seventh review of recovery](seventh-recovery-review.md). The old cluster's history could replace a restored cluster's own, and a power cut could strand blocks. A start now checks every file first, and continues its log from the history.
- [An attack on the client port's fixes and the shares of a gateway](shares-of-a-gateway.md). No crash, gap or starvation. One lead is partly fixed, one is a cost, and one has been fixed since.
- [A sixth review of recovery](sixth-recovery-review.md). Files of a later timeline that was given up still spread, and the runbook for a restore has gaps.
- [Review of skimmed blocks, shared receipt trees and the Python logbook's rounds](skims-and-logbook-rounds.md). Skims and excerpts held. Sending several batches for each check had brought two defects into Python's logbook: a repeated name could be both refused and paid, and a rate limit left many names unknown.
- [A reading of the smaller limits of security](smaller-limits-of-security.md). Of seven listed limits, one did not show and one is narrowed by rules 3. The others stay.
- [The connector under retention, and six stated limits](the-connector-under-retention.md). Eleven storms with retention paid nothing twice, and every stream matched the ledger. The guard on instructions from before a recovery has three holes and two wrong answers, and it is off altogether after an outage of over a day. Three of six stated limits ignore evidence that the product has.
- [A check of the core under rules 5](the-core-under-rules-5.md). Eighteen recorded runs with 1,872,457 calls and 870 overlapping faults showed no lost payment, no second one and no wrong data. Aimed cases found three bugs, all of which come with rules 5. In the worst, one batch of any member has every replica rewrite a segment of its history without end.
- [A check of the operator's tools and the disk](the-operators-tools-in-a-disaster.md). Tests on real processes found eleven faults. In eight, `recover` or `restore` gives up a payment unasked although it has the evidence, which refutes a stated limit. One stops every replica when the operator makes room on full disks. Power cuts and torn writes lost nothing.
- [The third check of release 0.2](third-check-of-release-0-2.md). The outside check now runs the default policy under faults. [The list](../../check/promise-list.md) gains 43 promises, on returns, business days, files, changes of the voters, leaders and time.
- [A third review of recovery](third-recovery-review.md). What `recover` tells members, retention that differs between replicas, and full disks.
- [A review of timelines in requests, checked tokens and cuts](timelines-and-cuts.md).
