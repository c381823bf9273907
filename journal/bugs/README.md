# Bugs

Each page gives a bug's symptom, cause, fix and test. The [early bugs](early.md), all of which are fixed, share one page.

In a bug's number, L is for lost data, S for security, W for wrong answers, H for hangs and crashes, and T for unsteady tests. The other letters are for what the check of the promises and the reviews found afterwards.
The numbers have gaps, and E1 to E14 in [the list of promises](../../check/promise-list.md#exceptions) are exceptions, not these bugs.

<!-- `check/docs --write` generates the rest of this page. -->

## Not fixed

| Bug | Status |
|---|---|
| [A hash, or a return with no claims, repeated what a connector had sent](clients/bare-hash.md) | partly fixed |
| [A full batch never left over a thin line](clients/thin-line-never-carries-a-batch.md) | partly fixed |
| [H1: A leader whose large packets were lost stayed in office for ever](consensus/H1-leader-behind-a-black-hole.md) | stated limit |
| [H11: A leader that woke from a pause said that it served](consensus/H11-leader-wakes-and-serves.md) | open |
| [In a fast drain, one late copy left a follower behind](consensus/late-copy-leaves-a-follower-behind.md) | partly fixed |
| [With three replicas down, one wrong clock stalls the rest](consensus/one-clock-stalls-a-bare-majority.md) | partly fixed |
| [One replica's losses were noticed late](consensus/one-lossy-replica-is-noticed-late.md) | partly fixed |
| [A peer whose clock stood still makes a leader forget its own pause](consensus/paused-witness-refutes-a-pause.md) | stated limit |
| [A copy of an earlier release's file was paid under a new name](files/copy-of-an-old-file.md) | partly fixed |
| [The `file send` of 0.2.0 pays no file once the floor has risen](files/previous-release-pays-no-file-past-retention.md) | stated limit |
| [A file was paid again under a renewed date, or under a new name on the same day](files/renewed-date-or-name.md) | partly fixed |
| [Two kinds of sound file are refused](files/sound-files-that-are-refused.md) | partly fixed |
| [One text id was paid by the connector, and again by CSV or a library](files/text-id-in-two-ways.md) | partly fixed |
| [W7: after a recovery, a lost payment's receipt still verified](recovery/W7-lost-receipts.md) | stated limit |
| [Y7: After a recovery, a disk that lost its log and its file `timeline` was refused](recovery/Y7-disk-that-loses-its-timeline.md) | partly fixed |
| [A recovery settles an attempt whose repeat was refused](recovery/deposed-leaders-attempt-settles.md) | stated limit |
| [A refused instruction settled after a recovery, if its date was ahead](recovery/fast-date-outlives-a-recovery.md) | partly fixed |
| [A refused payment settles after a recovery, although its `since` is older](recovery/old-since-passes-a-recovery.md) | open |
| [A replica that is restored by a moment can win the same term twice](recovery/restored-candidate-wins-a-term-twice.md) | stated limit |
| [A restored machine that no peer can tell loses a payment, or hides it from a read](recovery/restores-that-no-peer-can-tell.md) | stated limit |
| [A revoked key pays again after a recovery or a restore](recovery/revoked-key-is-back-after-a-recovery.md) | partly fixed |
| [Losses that no replica can detect](recovery/undetectable-losses.md) | stated limit |
| [K18: The floor takes one archiver's word](retention/floor-takes-one-archivers-word.md) | partly fixed |
| [A start on a full disk stranded a peer that was needed for a majority](retention/full-disk-strands-a-peer.md) | partly fixed |
| [S6: Three exposures that the documents admitted](security/S6-admitted-exposures.md) | partly fixed |
| [CI checks no advisories](security/advisories-need-the-internet.md) | partly fixed |
| [An approver's key that nobody holds can stop every order](security/approver-whom-nobody-holds.md) | partly fixed |
| [The members' default limits can add up to more than a replica's memory](security/default-limits-add-up.md) | open |
| [A stolen gateway can lie about what its history holds](security/gateways-evidence-is-believed.md) | open |
| [One member can push the others' history off the replicas](security/one-member-pushes-out-history.md) | open |
| [A6: A number next to a used one is stopped behind one that is over bound](server/A6-neighbour-behind-over-bound.md) | stated limit |
| [An idle stream stalled a channel with small windows](server/idle-stream-stalls-small-windows.md) | partly fixed |
| [An acceptance that was refused paid after all](server/refused-acceptance-pays.md) | partly fixed |
| [Stalls under load and at scale that have no test](server/stalls-that-are-not-traced.md) | open |
| [T5: two tests of attacks fail on a starved machine](tests/T5-newcomers-on-starved-cores.md) | open |
| [T14: the test of churn saw a long outage, and a slow backup, on starved cores](tests/T14-outage-on-starved-cores.md) | open |
| [T19: a benchmark's member was not ready in 120 s](tests/T19-member-does-not-connect.md) | open |
| [K49: A migrated ledger of over 100,000 positions cannot close a day](upgrades/migrated-ledger-cannot-close.md) | partly fixed |

## Backup

| Bug | Status |
|---|---|
| [R9: `kestrel status` said healthy while every whole backup failed](backup/R9-healthy-while-backups-fail.md) | fixed |
| [S10: A restored cluster stopped requiring members' certificates](backup/S10-restore-drops-certificates.md) | fixed |
| [T10: a backup with holes gives up blocks that another replica can prove](backup/T10-backup-takes-one-replicas-certificates.md) | fixed |
| [V2: Payments that a recovery had given up passed an audit and a restore](backup/V2-given-up-blocks-below-a-hole.md) | fixed |
| [V8: Increments could not fill a hole if one of them ended inside it](backup/V8-increment-that-ends-in-a-hole.md) | fixed |
| [X4: after `restore`, a cursor from above the backup skipped payments in silence](backup/X4-cursor-after-restore.md) | fixed |
| [Z4: `backup --accept-missing` left out blocks that a running replica held](backup/Z4-backup-skips-too-far.md) | fixed |
| [The archiver never uploaded over a thin line](backup/archiver-on-a-thin-line.md) | fixed |
| [The archiver spoilt a backup that it was pointed at](backup/archiver-spoils-a-backup.md) | fixed |
| [The restore of a backup overlooked the archive and the old disks](backup/backup-is-compared-with-nothing.md) | fixed |
| [A backup left out a block that an observer held](backup/backup-overlooks-observers.md) | fixed |
| [A disk with a handover that a recovery gave up was not restored](backup/disk-with-a-given-up-handover.md) | fixed |
| [An earlier timeline failed its audit, and the loss of its first snapshot went unnoticed](backup/earlier-timelines-first-snapshot.md) | fixed |
| [A backup that the floor overtook could not be restored](backup/floor-overtakes-a-backup.md) | fixed |
| [A backup that a recovery gave up is refused once the voters have changed](backup/given-up-backup-after-a-change-of-voters.md) | fixed |
| [A hole at a backup's start was taken for retention](backup/hole-at-the-start.md) | fixed |
| [An increment needed more than the earlier manifest](backup/increment-needs-handovers.md) | fixed |
| [A store that lists a new object late raises an alarm of loss](backup/late-listing-raises-an-alarm.md) | fixed |
| [`restore` overlooked an old disk of a newer timeline](backup/old-disks-are-compared-by-height.md) | fixed |
| [A migrated ledger that was restored onto its old machines refused every saved cursor](backup/old-first-header-after-a-restore.md) | fixed |
| [Old handovers stopped a restored replica](backup/old-handovers-stop-a-restored-replica.md) | fixed |
| [Restoring a recent backup let an id be paid twice](backup/recent-backup-pays-again.md) | fixed |
| [A restore overlooked another archive's newer timeline, or one with a bad pack](backup/restore-compares-only-heights.md) | fixed |
| [A restore forgot the dropped replicas' keys](backup/restore-forgets-dropped-replicas.md) | fixed |
| [A restore gave up payments that another archive held](backup/restore-overlooks-other-archives.md) | fixed |
| [`restore` overlooked what only the old disks' logs held](backup/restore-overlooks-the-logs.md) | fixed |
| [A restore took what it had not read for empty](backup/restore-takes-unread-for-empty.md) | fixed |
| [The restore of a disk dropped all history below a gap](backup/restored-disk-loses-history-below-a-gap.md) | fixed |
| [A scrub failed on a sound archive that is read-only](backup/scrub-of-a-read-only-archive.md) | fixed |

## Clients

| Bug | Status |
|---|---|
| [A1: The Python client sent a request whose sequence number was `None` under number 0](clients/A1-none-as-a-number.md) | fixed |
| [B1: A retired logbook sent its payments without a fence](clients/B1-retired-logbook-has-no-fence.md) | fixed |
| [B3: A payment waited for a timeline that had ended](clients/B3-greater-timeline-waits.md) | fixed |
| [C1: A logbook that was made after a loss left no mark, so the old file paid a name again](clients/C1-new-file-leaves-no-mark.md) | fixed |
| [C2: A logbook called a payment retired that had been made](clients/C2-binding-called-retired.md) | fixed |
| [C3: A payment that was kept without its mark passed for a copy's own](clients/C3-payment-without-its-mark.md) | fixed |
| [C4: Past retention, a retired logbook looked up every binding and erased its stars](clients/C4-retired-logbook-past-retention.md) | fixed |
| [C5: An honest logbook was refused after a mark that was never recorded](clients/C5-mark-that-was-never-sent.md) | fixed |
| [C6: A closed logbook sent a mark, and so shut its own file out](clients/C6-closed-logbook-sends-a-mark.md) | fixed |
| [C7: A late thread of a Python logbook wrote a lost binding's star under the new stamp](clients/C7-late-star.md) | fixed |
| [C8: Under gevent, a stalled dial made the process's other sockets non-blocking](clients/C8-keep-alives-under-gevent.md) | fixed |
| [C9: The fence let a batch go to a deposed leader that was newer than the last final block](clients/C9-fence-takes-too-low-a-term.md) | fixed |
| [C10: A logbook's star counts again after its mark is lost](clients/C10-earlier-sum-comes-back.md) | fixed |
| [C12: A repeated opening takes back the sum that a logbook's stamp had dropped](clients/C12-repeated-opening-takes-a-sum-back.md) | fixed |
| [C13: An opening that spans a recovery writes a star under the old stamp](clients/C13-opening-spans-a-recovery.md) | fixed |
| [C14: A child process kept a closed Python logbook locked](clients/C14-child-keeps-the-lock.md) | fixed |
| [D2: A client gives the wrong reason while the cluster is closed to members](clients/D2-closed-cluster-gives-the-wrong-reason.md) | fixed |
| [E6: the clients waited for up to 30 s on a dial to a machine that had lost power](clients/E6-dial-outlives-a-power-cut.md) | fixed |
| [E6: the Python client waits for up to 30 s on its first ping to a machine that has lost power](clients/E6-first-ping-outlives-a-power-cut.md) | fixed |
| [H5: a stall, an interrupt or a bad argument broke the Python client for all its threads](clients/H5-python-client.md) | fixed |
| [J1: After a second recovery, a logbook's payment passed the fence and was made twice](clients/J1-fence-admits-a-greater-timeline.md) | fixed |
| [J2: After a recovery, a retired logbook was told `Invalid` of every name](clients/J2-retired-logbook-after-a-recovery.md) | fixed |
| [J3: a client's token was briefly too low after a recovery](clients/J3-token-too-low.md) | fixed |
| [M3: One copy of a logbook went by its star and another by its binding, and both paid](clients/M3-star-against-a-binding.md) | fixed |
| [N4: one flipped bit in a logbook paid an invoice twice](clients/N4-flipped-bit-in-a-logbook.md) | fixed |
| [N6: a call that timed out was told "no majority answered in time" by a cluster that served](clients/N6-timeout-blames-a-majority.md) | fixed |
| [U1: after a recovery, the copy of a logbook that had lost stopped the one that had won](clients/U1-logbook-after-a-recovery.md) | fixed |
| [U2: after two recoveries, a copy of a logbook was told "settled" of the other's payment](clients/U2-loser-told-settled-after-two-recoveries.md) | fixed |
| [U3: a copy of a logbook that had lost opened again past retention, and paid twice](clients/U3-loser-opens-past-retention.md) | fixed |
| [U4: an open logbook paid nothing while one replica was down](clients/U4-logbook-stalls-while-a-keeper-is-down.md) | fixed |
| [U8: a client that stayed open through a recovery could not read](clients/U8-void-token.md) | fixed |
| [W3: two holders of one logbook or lease were told a false "settled", or paid twice](clients/W3-two-holders.md) | fixed |
| [W5: a restarted client's read missed its own transfer](clients/W5-restarted-client.md) | fixed |
| [W9: the minimal client dropped the rest of a file, and exited with 0](clients/W9-minimal-client.md) | fixed |
| [Y1: A client stayed with a replica that was closed to members](clients/Y1-closed-replica-keeps-its-clients.md) | fixed |
| [One malformed offer id stopped every thread of a Python client](clients/bad-offer-id-stops-python.md) | fixed |
| [A hash, or a return with no claims, repeated what a connector had sent](clients/bare-hash.md) | partly fixed |
| [K23: A converted logbook missed its copy after a restore](clients/converted-logbook-after-a-restore.md) | fixed |
| [K12: Two copies of a logbook were both told of one command](clients/copies-of-a-logbook-share-a-command.md) | fixed |
| [A gateway that is cut off reports its peers as down](clients/cut-off-gateway-reports-its-peers.md) | fixed |
| [A dead first name server shuts the command line out](clients/dead-first-name-server.md) | fixed |
| [Clients used replicas of an epoch that they knew to have ended](clients/ended-epoch-is-used.md) | fixed |
| [After a recovery, the logbook of a daily key had sound commands forbidden](clients/filler-forbids-a-daily-key.md) | fixed |
| [Invalid names of a Python logbook used up a member's ranges](clients/invalid-names-use-up-ranges.md) | fixed |
| [A logbook called its own early close a conflict](clients/logbook-and-an-early-close.md) | fixed |
| [A logbook dropped a damaged refusal, and paid the name](clients/logbook-drops-a-damaged-refusal.md) | fixed |
| [A logbook with over 1,024 ranges never paid again](clients/logbook-with-many-gaps-stops.md) | fixed |
| [A logbook with over 1,024 ranges paid a name that its copy had paid](clients/logbook-with-many-gaps.md) | fixed |
| [K23: A logbook took its copy's command, or a retirement, for its own answer](clients/logbook-wrote-names-before-its-check.md) | fixed |
| [A payment that had waited too long was told to check its clock](clients/long-wait-blames-the-clock.md) | fixed |
| [An old name that a recovery had lost was told of another name's payment](clients/lost-old-name-is-told-of-another-payment.md) | fixed |
| [An old name that a recovery lost is paid twice if a shorter copy pays it at the same time](clients/lost-old-name-races-a-copy.md) | fixed |
| [A logbook could not pay again what a recovery had lost](clients/lost-refusals-stay-gaps.md) | fixed |
| [A logbook with over 1,024 gaps is too old at a replica of 0.2.0](clients/many-gaps-at-the-previous-release.md) | fixed |
| [Members return again and again to a sick gateway](clients/members-return-to-a-sick-gateway.md) | fixed |
| [The minimal client missed later voters that have moved](clients/minimal-client-and-moved-voters.md) | fixed |
| [The minimal client never found new voters](clients/minimal-client-misses-new-voters.md) | fixed |
| [A mistimed call outlasted its deadline](clients/mistimed-call-outlasts-its-deadline.md) | fixed |
| [A new client waits 1.5 s for one silent replica](clients/new-client-waits-for-one-replica.md) | fixed |
| [One long reference failed 1,023 sound names of a Python logbook](clients/one-long-reference-fails-a-batch-of-names.md) | fixed |
| [One negative amount failed all names of a Python logbook's call](clients/one-negative-amount.md) | fixed |
| [An open logbook called a new name retired](clients/open-logbook-calls-a-name-retired.md) | fixed |
| [Members' moves prolonged an overload](clients/overloads-that-drain-too-slowly.md) | fixed |
| [A client's own token passed on a fork below the floor](clients/own-token-passes-below-the-floor.md) | fixed |
| [K33: A member that went on paying was never told of a fork](clients/paying-member-misses-a-fork.md) | fixed |
| [A payment fails if its token is away for over 45 s](clients/payment-is-dated-before-its-token-signs.md) | fixed |
| [Signed payments stopped while the ledger's date was ahead](clients/payments-stop-while-the-date-is-ahead.md) | fixed |
| [Python's first check of aliases had gaps, and barred sound payments](clients/python-aliases.md) | fixed |
| [One mistimed payment ended Python's `log()` for good](clients/python-log-ends-at-a-mistimed-payment.md) | fixed |
| [One bad command failed its neighbours in Python's logbook](clients/python-logbook-and-a-bad-command.md) | fixed |
| [Python's `payment()` gave a return's outcome as the payment's](clients/python-payment-gives-a-return.md) | fixed |
| [Python's `Receipt` showed a return as a plain payment](clients/python-receipt-hides-a-return.md) | fixed |
| [After a recovery, Python's token was a `since` above the ledger](clients/python-token-outlives-its-timeline.md) | fixed |
| [A Python client's read raised `KeyError` when its replica's link closed](clients/read-pings-a-closed-link.md) | fixed |
| [A refused name became too old](clients/refused-name-past-retention.md) | fixed |
| [A reopened stream was sent more than its credit](clients/reopened-stream-keeps-its-credit.md) | fixed |
| [K25: A restored sender was told settled for a payment that was never made](clients/restored-sender.md) | fixed |
| [A retired logbook called a name refused that its copy had paid](clients/retirement-hides-that-a-refused-name-was-paid.md) | fixed |
| [One bad call of the Rust client failed the sound ones beside it](clients/rust-fails-sound-commands.md) | fixed |
| [A read in a signal handler deadlocked the Python client](clients/signal-handler-deadlocks-python.md) | fixed |
| [A signal handler that paid ruined a Python logbook](clients/signal-handler-ruins-a-logbook.md) | fixed |
| [A call with a time as `since` outlasted its deadline](clients/since-outlasts-the-deadline.md) | fixed |
| [A slow page made other reads wait for a replica that hung](clients/slow-page-delays-other-reads.md) | fixed |
| [A stale PIN locked the token](clients/stale-pin.md) | fixed |
| [A member stayed at a far gateway, on a third replica's stale word](clients/stale-word-of-a-third-replica.md) | fixed |
| [A full batch never left over a thin line](clients/thin-line-never-carries-a-batch.md) | partly fixed |
| [A page never arrived over a thin line](clients/thin-line-never-carries-a-page.md) | fixed |
| [A command with a key in a token crashed as it ended](clients/token-crash-at-exit.md) | fixed |
| [One absent token crashed the key of another](clients/token-finalized-under-another-key.md) | fixed |
| [The manual's command for a key in an HSM failed, and so did a YubiHSM](clients/token-set-up.md) | fixed |
| [A client kept two spares beside a gateway that was nearly the best](clients/two-spares-beside-a-gateway-that-is-nearly-best.md) | fixed |

## Command line

| Bug | Status |
|---|---|
| [C11: A key's mark outlasts a revocation from another machine](command-line/C11-mark-outlasts-a-revocation-elsewhere.md) | fixed |
| [F2: A mark that was left behind lets a leaked key be added again](command-line/F2-stale-pending-mark.md) | fixed |
| [F5: A key's mark outlasts its revocation](command-line/F5-mark-outlasts-a-revocation.md) | fixed |
| [H12: an early Ctrl-C left `kestrel dev` refusing its directory](command-line/H12-dev-early-interrupt.md) | fixed |
| [M4: A command that died while it wrote a new key left an empty key file](command-line/M4-empty-key-file.md) | fixed |
| [N2: `hold confirm` under a used number said "settled" of another hold](command-line/N2-confirmation-under-a-used-number.md) | fixed |
| [N3: `kestrel feed` without a cursor failed once the history's start was gone](command-line/N3-feed-past-retention.md) | fixed |
| [U6: `hold confirm` guessed when its search of the feed gave up](command-line/U6-confirmation-guessed.md) | fixed |
| [U7: `kestrel feed` said that history was no longer kept while a replica that was down kept it](command-line/U7-feed-says-history-is-gone.md) | fixed |
| [U9: a power cut could take the only copy of a new key](command-line/U9-keys-not-synced.md) | fixed |
| [W4: the command line moved money, and then exited as a failure or without its number](command-line/W4-command-line-endings.md) | fixed |
| [W6: `kestrel feed` missed a transfer that had just been acknowledged](command-line/W6-feed-command.md) | fixed |
| [W8: a repeated command acted again](command-line/W8-repeated-commands.md) | fixed |
| [W13: `kestrel request` called the operator's number unused](command-line/W13-request-of-the-operator.md) | fixed |
| [W14: a misspelt genesis column turned yen into euros](command-line/W14-genesis-columns.md) | fixed |
| [W16: a funding without a name was paid twice when its command was run again](command-line/W16-funding-run-again.md) | fixed |
| [A key that was added as an archiver's was a full key](command-line/archiver-key-from-a-file.md) | fixed |
| [A command spoke of a settled payment as if nothing had been sent](command-line/command-invites-a-second-payment.md) | fixed |
| [A confirmation with a retained `since` was too old](command-line/confirmation-ignores-its-since.md) | fixed |
| [`roster change --drop` said to erase the only copy of the history](command-line/drop-says-to-erase-the-last-copy.md) | fixed |
| [A voter that 0.2.0 had dropped needed a certificate](command-line/dropped-voter-needs-a-certificate.md) | fixed |
| [An empty `XDG_STATE_HOME` hid an unfinished payment](command-line/empty-state-home.md) | fixed |
| [`export --follow` gave up on a bucket that answered 503](command-line/export-gives-up-on-a-busy-bucket.md) | fixed |
| [A followed feed that ended before its first entry gave no cursor](command-line/followed-feed-without-a-cursor.md) | fixed |
| [A command that lost its terminal deleted its record, and its repeat paid again](command-line/hangup-deletes-the-record.md) | fixed |
| [A hung `member keys add` deleted a key that was in force](command-line/hung-addition-deletes-a-key.md) | fixed |
| [An issue that paid was said to move no money](command-line/issue-is-said-to-move-no-money.md) | fixed |
| [A full key was handed out as a read key](command-line/key-of-another-role.md) | fixed |
| [The loader's table has other references than the ledger](command-line/loader-changes-references.md) | fixed |
| [A roster command erased the new addresses of voters](command-line/moved-voters-lose-their-addresses.md) | fixed |
| [`order submit` dropped a live voter, and left absent ones out unasked](command-line/order-skips-the-roster-checks.md) | fixed |
| [An observer that followed a promoted voter could not start](command-line/promoted-source-has-no-key.md) | fixed |
| [The proof of a growth had gaps](command-line/proof-of-a-growth.md) | fixed |
| [An unfinished payment past retention barred equal ones for good](command-line/record-past-retention.md) | fixed |
| [A released voter's certificate could not be renewed](command-line/released-voter-has-no-certificate.md) | fixed |
| [A released voter could not be promoted again](command-line/released-voter-is-not-promoted.md) | fixed |
| [A removed observer's key was admitted again](command-line/removed-key-is-admitted-again.md) | fixed |
| [A repeat paid again while the first command had no terminal](command-line/repeat-after-a-hangup.md) | fixed |
| [A repeated `observer add` shut the running observer out](command-line/repeated-add-changes-the-key.md) | fixed |
| [The repeat of a command that dropped an observer fails](command-line/repeated-drop-of-an-observer.md) | fixed |
| [The repeat of a settled order exited with 1](command-line/repeated-order-exits-as-failed.md) | fixed |
| [A repeated removal deleted the next observer's key](command-line/repeated-removal-deletes-a-key.md) | fixed |
| [The repeat of a change of the roster exited with 1 in an outage](command-line/roster-repeat-fails-in-an-outage.md) | fixed |
| [A second proposal of an order took effect again](command-line/second-proposal-takes-effect.md) | fixed |
| [An order that ends a second overdraft was refused as a twin](command-line/second-use-of-a-setting-is-a-twin.md) | fixed |
| [A withdrawal under `--seq 0` was paid twice](command-line/seq-zero-is-dropped.md) | fixed |
| [`verify --signed-by` refused every signed acceptance and rejection](command-line/signed-by-refuses-an-acceptance.md) | fixed |
| [After a restore, the repeat of an unanswered command paid again](command-line/unanswered-command-after-a-restore.md) | fixed |
| [A failed wait for a growth left an order's revocations unlisted](command-line/unstored-growth-hides-a-revocation.md) | fixed |
| [An order issued money after it was withdrawn](command-line/withdrawn-order-issues-money.md) | fixed |

## Connector

| Bug | Status |
|---|---|
| [An accepted offer was called never paid at the floor](connector/accepted-offer-at-the-floor.md) | fixed |
| [The cursor that an error advised booked a block twice](connector/advised-cursor.md) | fixed |
| [The payee was shown another IBAN than the payer wrote](connector/another-iban.md) | fixed |
| [Past retention, an answer reached another bank's payment](connector/answer-past-retention.md) | fixed |
| [An answer that repeated its offer was refused](connector/answer-that-repeats-its-offer.md) | fixed |
| [A blank scheme sent a return to another bank's payment](connector/blank-scheme.md) | fixed |
| [A name with a ring broke an event](connector/charset-of-the-stream.md) | fixed |
| [A reader from `now` skipped payments](connector/cursor-now.md) | fixed |
| [A cursor within a lost place was accepted](connector/cursor-within-a-place.md) | fixed |
| [A message's date of settlement is taken to be a day in UTC](connector/dates-of-messages-are-in-utc.md) | fixed |
| [A second connector called an ended offer open](connector/ended-offer-called-open.md) | fixed |
| [A payment with a fee leg could not be returned](connector/fee-leg.md) | fixed |
| [The first array after a restart ran out of time](connector/first-array-after-a-restart.md) | fixed |
| [An instant payment can settle after its time is up](connector/instant-payment-outlives-its-time.md) | fixed |
| [An offer that is refused as late has no end in the stream](connector/late-offer-has-no-end-in-the-stream.md) | fixed |
| [A return did not name its payment as its reader knew it](connector/names-of-a-returned-payment.md) | fixed |
| [A repeated recall was too old once its payment was](connector/notice-outlives-its-payment.md) | fixed |
| [Notices about an offer stopped its payee's stream](connector/notices-stop-a-stream.md) | fixed |
| [A NUL in a reference stopped the payee's hub](connector/nul-in-a-reference.md) | fixed |
| [One wrong instruction stops a whole array](connector/one-wrong-instruction-stops-an-array.md) | fixed |
| [The status of a bank's own old payment was "not found"](connector/own-old-payment-is-not-found.md) | fixed |
| [A bank's own transfer came in and never went out](connector/own-transfer.md) | fixed |
| [A padded TxId had another offer accepted](connector/padded-transaction-id.md) | fixed |
| [A payment with no id was returned as another bank's](connector/payment-with-no-id.md) | fixed |
| [A payroll to many accounts stopped its payee's stream](connector/payroll-to-many-accounts.md) | fixed |
| [A standard reader never came back after an outage](connector/reader-gives-up.md) | fixed |
| [A reader that took nothing was never closed](connector/reader-that-takes-nothing.md) | fixed |
| [A repeat missed a copy that an earlier command had just paid](connector/repeat-after-a-prompt-copy.md) | fixed |
| [Thousands of repeated offers never got an answer](connector/repeats-advance-in-step.md) | fixed |
| [After a restart, instant payments expired behind a batch](connector/restart-behind-a-batch.md) | fixed |
| [A return under its payment's id barred every recall](connector/return-bars-a-recall.md) | fixed |
| [A second connector refused the answer to an offer](connector/second-connector-misses-an-offer.md) | fixed |
| [A settled return was called not found](connector/settled-return-not-found.md) | fixed |
| [A stop left messages unanswered](connector/stop-leaves-messages.md) | fixed |
| [Offers expired unread behind nginx](connector/stream-behind-a-proxy.md) | fixed |
| [A payment's names, texts and reasons change on their way through the connector](connector/texts-change-on-their-way.md) | fixed |
| [New instructions were called too old after the floor had risen](connector/too-old-after-the-floor-rises.md) | fixed |
| [A payment that was never sent was called settled](connector/unsent-payment-called-settled.md) | fixed |

## Consensus

| Bug | Status |
|---|---|
| [E2: A leader sent its backlog again without bound](consensus/E2-backlog-sent-without-bound.md) | fixed |
| [G1: After a network had flapped, there was no leader for up to 35 s](consensus/G1-no-leader-after-flapping.md) | fixed |
| [G2: A candidate never finished copying a log over a thin link](consensus/G2-log-copied-over-a-thin-link.md) | fixed |
| [H1: A leader whose large packets were lost stayed in office for ever](consensus/H1-leader-behind-a-black-hole.md) | stated limit |
| [H2: After a pause of 40 s the leader cut no block for 200 s](consensus/H2-no-block-after-a-pause.md) | fixed |
| [H3: No broken link came back while the first name server was down](consensus/H3-silent-name-server.md) | fixed |
| [H4: No leader was elected although four replicas all reached one of them](consensus/H4-no-leader-with-one-link-down.md) | fixed |
| [H7: Full links were choked by the replicas' own resends](consensus/H7-full-links.md) | fixed |
| [H8: A long stall made a block too large to send](consensus/H8-barriers-fill-a-block.md) | fixed |
| [H11: A leader that woke from a pause said that it served](consensus/H11-leader-wakes-and-serves.md) | open |
| [H11: Gateways let in half a minute's worth of retries behind a narrow window](consensus/H11-retries-behind-a-narrow-window.md) | fixed |
| [H13: Links never cross a narrow black hole again once all of them have been down](consensus/H13-black-hole-outlasts-a-restart.md) | fixed |
| [H14: Two stale rejections stopped a leader's appends to a follower for good](consensus/H14-probe-below-what-matched.md) | fixed |
| [H15: a site waits a round trip when every copy of a fragment is lost](consensus/H15-every-copy-is-lost.md) | fixed |
| [H16: A recovery round lost its race with each election that it caused](consensus/H16-round-loses-to-elections.md) | fixed |
| [H17: The pace of a backlog kept followers from new blocks long after they had caught up](consensus/H17-backlog-pace-starves-followers.md) | fixed |
| [H18: Votes that wrong clocks had withheld stayed withheld once the clocks were right](consensus/H18-votes-withheld-after-clocks-are-right.md) | fixed |
| [H19: A peer that the leader had never heard made it forget a pause](consensus/H19-new-peer-voids-a-pause.md) | fixed |
| [H20: Blocks that were pulled while the date was ahead counted as a lead of the elapsed time](consensus/H20-catch-up-counts-as-a-lead.md) | fixed |
| [Q2: A dead replica and long round trips were taken for a full link](consensus/Q2-dead-replica-taken-for-a-full-link.md) | fixed |
| [Q3: One faulty gateway unseated one leader after another](consensus/Q3-gateway-unseats-every-leader.md) | fixed |
| [Q4: A few short pauses were taken for a full link](consensus/Q4-pauses-taken-for-a-full-link.md) | fixed |
| [Y10: A leader that large packets did not reach stayed in office again](consensus/Y10-abandoned-batches-hide-a-black-hole.md) | fixed |
| [After a long pause, a follower refused an honest leader's times](consensus/append-beyond-a-gap-is-mistimed.md) | fixed |
| [A block counts two milliseconds too little](consensus/block-counts-two-milliseconds-too-little.md) | fixed |
| [A replica leaves Raft again before the leader has found the end of its log](consensus/catching-up-for-ever.md) | fixed |
| [One small clock step let a restored machine lose a payment](consensus/clock-step-hides-a-restored-machine.md) | fixed |
| [A clock that once stepped let a jump stall five replicas](consensus/clock-step-lets-a-jump-stall-five.md) | fixed |
| [A clock that once stepped let a paused leader backdate payments for minutes](consensus/clock-step-lets-a-paused-leader-backdate.md) | fixed |
| [Clocks that were ahead and were corrected stalled the ledger](consensus/corrected-clocks-stall-the-ledger.md) | fixed |
| [Clocks that crept past a day's lead were granted another day](consensus/creeping-clocks.md) | fixed |
| [A leader that doubted its pause also forgot the time before and after it](consensus/doubted-pause-forgets-the-time-around-it.md) | fixed |
| [One monotonic clock that ran fast ended holds early](consensus/fast-clock-ends-holds-early.md) | fixed |
| [One fast clock makes a sound replica give up its boot marker](consensus/fast-clock-restarts-a-sound-replica.md) | fixed |
| [A flood on thin links filled the log with repeats](consensus/flood-on-thin-links-repeats-itself.md) | fixed |
| [Three old disks undid a growth that had released two paused voters](consensus/growth-releases-sleepers.md) | fixed |
| [A growth was called healthy although two earlier voters had never stored it](consensus/growth-that-sleepers-never-stored.md) | fixed |
| [One large batch unseated every leader on thin links](consensus/large-batch-unseats-every-leader.md) | fixed |
| [In a fast drain, one late copy left a follower behind](consensus/late-copy-leaves-a-follower-behind.md) | partly fixed |
| [A late heartbeat made a sound peer abstain, and a sound replica restart](consensus/late-heartbeat-silences-a-witness.md) | fixed |
| [A leader takes a peer's date, and then withholds its vote from its own blocks](consensus/leader-refuses-its-own-date.md) | fixed |
| [A leader's slow clock let an expired hold be paid](consensus/leaders-slow-clock.md) | fixed |
| [After a growth, a minority of old disks forked the ledger](consensus/old-disks-undo-a-growth.md) | fixed |
| [With three replicas down, one wrong clock stalls the rest](consensus/one-clock-stalls-a-bare-majority.md) | partly fixed |
| [One clock that jumped ahead made three sound replicas give up their boot markers](consensus/one-jumping-clock-unseats-three.md) | fixed |
| [One replica's losses were noticed late](consensus/one-lossy-replica-is-noticed-late.md) | partly fixed |
| [An overload moved the lead from replica to replica](consensus/overload-moves-the-lead.md) | fixed |
| [A leader forgot its pause if its peers had rebooted meanwhile](consensus/pause-that-rebooted-peers-cannot-confirm.md) | fixed |
| [A leader that was paused with its clocks backdated a payment](consensus/paused-leader-backdates-a-payment.md) | fixed |
| [A paused leader whose followers could not reach each other backdated a payment](consensus/paused-leader-of-parted-followers.md) | fixed |
| [A peer whose clock stood still makes a leader forget its own pause](consensus/paused-witness-refutes-a-pause.md) | stated limit |
| [A pre-vote waited for the next heartbeat](consensus/pre-vote-waits-for-the-next-heartbeat.md) | fixed |
| [On a thin link, a catch-up waited long for a source that had died](consensus/pull-waits-for-a-dead-source.md) | fixed |
| [A follower counted an outage twice, and ignored an honest leader](consensus/replaced-block-counts-an-outage-twice.md) | fixed |
| [Each restart lets wrong clocks carry the date another day ahead](consensus/restart-lets-the-date-gain-a-day.md) | fixed |
| [Full gateways refused one batch again and again while newer ones passed](consensus/returning-batch-is-refused-for-ever.md) | fixed |
| [A restored leader with a rival of a closing block never catches up](consensus/rival-of-a-closing-block.md) | fixed |
| [Four scenarios of links failed on some seeds](consensus/scenarios-of-links-that-fail.md) | fixed |
| [Timed scenarios of members failed on some seeds](consensus/scenarios-of-members-that-fail.md) | fixed |
| [A short outage dropped the time before it from a hold](consensus/short-outage-drops-the-time-before-it.md) | fixed |
| [Short pauses of two machines made the third withhold a hold's age](consensus/short-pauses-silence-a-sound-clock.md) | fixed |
| [A busy moment made a gateway hold its members back for seconds](consensus/short-queue-throttles-a-gateway.md) | fixed |
| [The simulator restarted a paused machine with its clock still standing](consensus/simulated-clock-stands-after-a-restart.md) | fixed |
| [A replica with a thin link led and served for seconds](consensus/thin-link-is-found-late.md) | fixed |
| [Two steps of four clocks stopped payments](consensus/two-steps-of-four-clocks.md) | fixed |
| [K35: Wrong clocks carried the date ahead with no confirmation](consensus/wrong-clocks-carry-the-date-ahead.md) | fixed |
| [A wrong result during a partial partition stalled the ledger](consensus/wrong-result-in-a-partial-partition.md) | fixed |

## Files

| Bug | Status |
|---|---|
| [An account at the named bank was paid at another](files/account-at-another-bank.md) | fixed |
| [The accounts of early versions of a message were passed over](files/accounts-of-early-versions.md) | fixed |
| [A message that gained or lost its UETRs was paid again](files/added-uetrs.md) | fixed |
| [An answer with a wrong amount accepted an old offer](files/answer-to-an-old-offer.md) | fixed |
| [An answer without its UETR was told that the offer did not exist](files/answer-without-its-uetr.md) | fixed |
| [A business unit in a title refused a file](files/business-unit-in-a-title.md) | fixed |
| [A busy account hides the newest payments of 0.2.0](files/busy-account-hides-its-newest-payments.md) | fixed |
| [A claim of rows that is past retention refuses a new file](files/claim-of-rows-past-retention.md) | fixed |
| [Claims by position paid a row twice, and refused a retry](files/claims-by-position.md) | fixed |
| [The connector paid a copy of what an earlier release had just paid](files/connector-pays-a-fresh-copy.md) | fixed |
| [A copy of an earlier release's file was paid under a new name](files/copy-of-an-old-file.md) | partly fixed |
| [K17: A corrected file was paid again](files/corrected-file.md) | fixed |
| [A corrected IBAN claims a row that 0.2.0 paid](files/corrected-iban-claims-an-old-row.md) | fixed |
| [A row with a corrected IBAN was called settled](files/corrected-iban.md) | fixed |
| [K36: Dollars became euros in a genesis](files/currency-in-a-title.md) | fixed |
| [K31: A file that was cut short is paid in part](files/cut-file.md) | fixed |
| [A file that was cut within a cell paid wrongly, or twice](files/cut-in-a-last-cell.md) | fixed |
| [A point between thousands paid a thousandth](files/dinars.md) | fixed |
| [A conflicting edit claimed the name of an old file](files/edit-claims-an-old-name.md) | fixed |
| [An edited list refused an added row with an accent](files/edited-list-refused-an-accent.md) | fixed |
| [A title in euro cents paid a hundred times over](files/euro-cents.md) | fixed |
| [Three kinds of copy were paid, although the files showed what they were](files/evident-copies-were-paid.md) | fixed |
| [A message that was exported again a day later was paid again](files/exported-again-a-day-later.md) | fixed |
| [Valid messages were refused for a false reason](files/false-refusals.md) | fixed |
| [An id with a month in another language was paid again](files/foreign-months.md) | fixed |
| [Sound rows were refused as split amounts](files/full-rows-are-called-split.md) | fixed |
| [A fast clock or `--late` paid a file of the future](files/future-file.md) | fixed |
| [A group's status was passed over](files/group-status.md) | fixed |
| [A listed IBAN under `Othr` paid the settlement account](files/iban-under-othr.md) | fixed |
| [A row whose id was changed by hand was paid again](files/id-changed-by-hand.md) | fixed |
| [Release 0.2.0 paid this release's file again](files/id-of-a-listed-payer.md) | fixed |
| [A whole file was refused as cut short](files/id-that-ends-like-its-amount.md) | fixed |
| [Ids that were saved as dates, or in another encoding, were paid again](files/ids-taken-for-dates.md) | fixed |
| [A new id with an old one's outline is refused](files/ids-with-one-outline.md) | fixed |
| [Ctrl-C said nothing of what was sent](files/interrupted.md) | fixed |
| [A statement gave a TxId that the payment never had](files/invented-transaction-id.md) | fixed |
| [A late file with added rows was paid again](files/late-file-with-more-rows.md) | fixed |
| [A paid offer was reported as RJCT](files/late-rejection.md) | fixed |
| [A like row was paid beside a conflict](files/like-row-beside-a-conflict.md) | fixed |
| [A listed account beside its BIC became the settlement account](files/listed-account.md) | fixed |
| [A local time hid another customer's old payment](files/local-time.md) | fixed |
| [A reused TxId of 32 digits, or RtrId, was called settled](files/long-transaction-id.md) | fixed |
| [A file never finished under a low limit on the rate](files/low-rate-limit.md) | fixed |
| [A message that gained UETRs was paid again](files/message-that-gains-uetrs.md) | fixed |
| [A message was paid without its parties, with only a warning](files/message-without-its-details.md) | fixed |
| [Round millions were paid as thousands](files/millions-with-an-apostrophe.md) | fixed |
| [One row in another encoding paid the others again](files/mixed-encodings.md) | fixed |
| [A mobile number was paid as an account](files/mobile-number.md) | fixed |
| [A message id past retention barred every later file](files/name-past-retention.md) | fixed |
| [A newer directory paid a file again](files/newer-directory.md) | fixed |
| [A row whose offer is open under another UETR is reported as rejected](files/offer-whose-uetr-moved.md) | fixed |
| [An old pacs.004 returned a later payment](files/old-return.md) | fixed |
| [A run of 0.2.0 under a shared MsgId could not be finished](files/old-run-under-a-shared-message-id.md) | fixed |
| [A run of 0.2.0 with like rows and a listed number could not be finished](files/old-run-with-a-listed-number.md) | fixed |
| [A message without one of two like rows was refused](files/one-of-two-like-rows.md) | fixed |
| [The report rejected rows that were paid](files/paid-rows-rejected.md) | fixed |
| [A point after the currency paid a thousandth](files/point-after-a-currency.md) | fixed |
| [The `file send` of 0.2.0 pays no file once the floor has risen](files/previous-release-pays-no-file-past-retention.md) | stated limit |
| [A large file never finished under a rate limit](files/rate-limit.md) | fixed |
| [A redated file was paid out of order](files/redated-file-is-paid-out-of-order.md) | fixed |
| [References that lost their zeros were paid again](files/references-without-zeros.md) | fixed |
| [The connector and `file send` paid, after a recovery, what was refused before it](files/refusal-lost-in-a-recovery.md) | fixed |
| [A message was paid again once its rows had other ids](files/regenerated-ids.md) | fixed |
| [A renamed pain.001 without its first payer's rows was paid again](files/renamed-copy-of-later-payers.md) | fixed |
| [A renamed message was paid again](files/renamed-messages.md) | fixed |
| [A file was paid again under a renewed date, or under a new name on the same day](files/renewed-date-or-name.md) | partly fixed |
| [A renumbered list beside an unfinished run pays a row twice](files/renumbered-list-beside-a-slow-run.md) | fixed |
| [A report rejected a row that was paid](files/renumbered-paid-row-is-rejected.md) | fixed |
| [Renumbered rows escaped the check](files/renumbered-rows-escaped-the-check.md) | fixed |
| [Renumbered rows were paid again](files/renumbered-rows.md) | fixed |
| [After a recovery, a repeated file ended as unknown for good](files/repeat-after-a-recovery.md) | fixed |
| [A file with no name was paid again once its ids were respelt](files/respelt-ids.md) | fixed |
| [Retiring a wide span of clients barred every late file](files/retired-late-client.md) | fixed |
| [A return was paid before its date](files/return-before-its-date.md) | fixed |
| [A return that named its bank in RtrChain went to another](files/return-chain.md) | fixed |
| [One return was made by the connector, and again by a command or in another spelling](files/return-in-two-ways.md) | fixed |
| [A settled return was rejected once its payment was past retention](files/return-outlives-its-payment.md) | fixed |
| [A return went to a bank that it did not name](files/return-to-another-bank.md) | fixed |
| [A return or a recall was sent again under the hash of its text](files/return-under-a-hash.md) | fixed |
| [A repeated return within one bank was refused](files/return-within-a-bank.md) | fixed |
| [The next day's TxId was called settled and not paid](files/reused-transaction-id.md) | fixed |
| [Ids that a spreadsheet rewrote were paid again](files/rewritten-ids.md) | fixed |
| [K16: A file was paid again while the floor rose](files/rising-floor.md) | fixed |
| [Rows above the header were dropped](files/rows-above-the-header.md) | fixed |
| [A like row was sent after the payment that it funded](files/rows-out-of-order.md) | fixed |
| [A second customer is refused after 0.2.0 paid the first](files/second-customer-after-an-old-run.md) | fixed |
| [A semicolon in a reference paid a wrong amount](files/semicolon-in-a-reference.md) | fixed |
| [A second customer's file was called settled and not paid](files/shared-message-id.md) | fixed |
| [A message with shifted UETRs paid a row twice](files/shifted-uetrs.md) | fixed |
| [A similar id refused a new file](files/similar-id-refused-a-new-file.md) | fixed |
| [Only 64 paying accounts were checked](files/sixty-four-payers.md) | fixed |
| [Three sound files were refused](files/sound-files-refused.md) | fixed |
| [Two kinds of sound file are refused](files/sound-files-that-are-refused.md) | partly fixed |
| [Sound tables were refused](files/sound-tables-refused.md) | fixed |
| [More split amounts paid their first part](files/split-amount-in-a-short-row.md) | fixed |
| [A comma in an amount paid the part before it](files/split-amount.md) | fixed |
| [A blank cell hid a split amount, and quotation marks were missed](files/split-amounts-and-quotation-marks.md) | fixed |
| [A statement in an unlisted currency was a hundred times too large](files/statement-currency.md) | fixed |
| [A statement gave the next day the closed day's date](files/statement-date.md) | fixed |
| [A statement named an IBAN that was not paid](files/statement-iban.md) | fixed |
| [A file of one row was not paid over a thin line](files/statement-over-a-thin-line.md) | fixed |
| [The status of an enquiry or a cover ended an offer](files/status-of-an-enquiry.md) | fixed |
| [One stray answer stopped a file of answers](files/stray-answer-stops-a-file.md) | fixed |
| [A stray quotation mark dropped a row](files/stray-quotation-mark.md) | fixed |
| [A structured reference hid another customer's payment](files/structured-reference-hid-an-old-payment.md) | fixed |
| [A structured reference was dropped](files/structured-reference.md) | fixed |
| [One text id was paid by the connector, and again by CSV or a library](files/text-id-in-two-ways.md) | partly fixed |
| [A large file was never paid over a thin line](files/thin-line.md) | fixed |
| [A total row counted as a payment](files/total-row.md) | fixed |
| [K18: An edited file beside an unfinished run paid a row twice](files/unfinished-run.md) | fixed |
| [A search for an earlier release's payment counted as empty when its time was up](files/unfinished-search.md) | fixed |
| [An unpaid transaction is refused under a new UETR](files/unpaid-transaction-under-a-new-uetr.md) | fixed |
| [A message of attributes blocked the connector for minutes](files/xml-takes-quadratic-time.md) | fixed |

## Recovery

| Bug | Status |
|---|---|
| [A3: A restore kept the name of the timeline](recovery/A3-restore-keeps-the-timelines-name.md) | fixed |
| [A5: `kestrel recover` waited for a replica that it had already told](recovery/A5-recover-waits-for-a-told-replica.md) | fixed |
| [D1: A revoked key paid through a machine that a recovery had not closed](recovery/D1-old-machine-is-not-closed.md) | fixed |
| [F1: A machine that joins a closed cluster honours the key of an earlier closing](recovery/F1-joiner-keeps-an-older-closing.md) | fixed |
| [F3: A machine that joins a closed cluster serves before it has closed itself](recovery/F3-joiner-serves-before-it-is-closed.md) | fixed |
| [F4: A machine that cannot write its closing is open after a restart](recovery/F4-joiner-that-cannot-write.md) | fixed |
| [G5: A stray file in `/dev/shm` stops `status` and `recover`](recovery/G5-stray-file-stops-recover.md) | fixed |
| [H10: After `kestrel recover`, an honest disk was refused](recovery/H10-honest-disk-refused-after-recover.md) | fixed |
| [L6: A replica that was replaced while it still ran was believed again](recovery/L6-replaced-replica.md) | fixed |
| [L11: A history file of another timeline, or of the cluster before a restore, was taken](recovery/L11-history-put-back.md) | fixed |
| [M1: A replica that had moved was never believed while its old process ran](recovery/M1-twin-is-never-believed.md) | fixed |
| [M2: A lost copy of the timeline was not written again](recovery/M2-lost-copy-of-the-timeline.md) | fixed |
| [Q1: A second process of a replica ended every recovery round](recovery/Q1-stray-process-ends-recovery-rounds.md) | fixed |
| [Q5: a replica fetched one snapshot after another](recovery/Q5-snapshot-chase.md) | fixed |
| [R7: One bad sector in a copy of the timeline stopped every start](recovery/R7-bad-sector-in-a-copy-of-the-timeline.md) | fixed |
| [S3: a revoked key paid between two steps of the restore runbook](recovery/S3-lost-revocations.md) | fixed |
| [W7: after `recover`, an old cursor skipped payments in silence](recovery/W7-cursors-after-recovery.md) | fixed |
| [W7: after a recovery, a lost payment's receipt still verified](recovery/W7-lost-receipts.md) | stated limit |
| [W10: `status` said that nothing acknowledged was lost when it was](recovery/W10-nothing-is-lost.md) | fixed |
| [X3: the fix for W7 refused cursors of blocks that were kept](recovery/X3-honest-cursors-refused.md) | fixed |
| [Y2: A replica that was closed to members said that it served](recovery/Y2-closed-replica-says-that-it-serves.md) | fixed |
| [Y7: After a recovery, a disk that lost its log and its file `timeline` was refused](recovery/Y7-disk-that-loses-its-timeline.md) | partly fixed |
| [Y9: A recovery told a batch that it had recorded nothing, and it was recorded](recovery/Y9-recovered-batch-is-recorded.md) | fixed |
| [Z1: Two processes of one replica took the same generation](recovery/Z1-one-generation-twice.md) | fixed |
| [Z5: A refusal from a disk that was since replaced still counted](recovery/Z5-refusal-of-a-replaced-disk.md) | fixed |
| [A follower that began to catch up with a backlog pulled the same blocks again and again](recovery/a-catch-up-pulls-the-same-blocks-again.md) | fixed |
| [A refused acceptance settled after a restore, if its offer was below the floor](recovery/acceptance-below-the-floor.md) | fixed |
| [A restored machine that one uptime accused voted on](recovery/accused-machine-votes-on.md) | fixed |
| [An accused voter that had missed an epoch never came back](recovery/accused-voter-misses-an-epoch.md) | fixed |
| [After a blackout, one broken link stalled all seven](recovery/blackout-and-a-broken-link.md) | fixed |
| [The conflict after a recovery called a kept payment unpaid, and did not say what to do](recovery/conflict-after-a-recovery-misleads.md) | fixed |
| [A cut by a lost key's file drops a sound key's payment](recovery/cut-by-a-lost-keys-file-drops-a-sound-keys-payment.md) | fixed |
| [`--cut` drops an acknowledged payment that `revocations` lists as final](recovery/cut-drops-a-payment-that-the-list-knows-to-be-final.md) | fixed |
| [A cut drops all that a key paid before it revoked itself](recovery/cut-drops-all-that-a-key-paid-before-it-revoked-itself.md) | fixed |
| [`recover --cut` dropped other members' payments](recovery/cut-drops-other-members-payments.md) | fixed |
| [A cut keeps the return of a payment that it drops](recovery/cut-keeps-the-return-of-a-payment-that-it-drops.md) | fixed |
| [`recover --cut` executed a revoked approver's order](recovery/cut-overlooks-a-revoked-approver.md) | fixed |
| [`--cut` could keep a restored leader's rivals in place of acknowledged blocks](recovery/cut-prefers-rival-blocks.md) | fixed |
| [A cut raised the floor over its own new blocks](recovery/cut-raises-the-floor.md) | fixed |
| [`--cut` by key settles a payment whose refusal was acknowledged](recovery/cut-settles-a-payment-that-was-refused.md) | fixed |
| [A cut undoes the revocation of the key that it names](recovery/cut-undoes-the-revocation-of-the-key-that-it-names.md) | fixed |
| [A refused instruction settled after an outage of over a day](recovery/date-in-doubt-hides-a-recovery.md) | fixed |
| [A recovery settles an attempt whose repeat was refused](recovery/deposed-leaders-attempt-settles.md) | stated limit |
| [A disk that had slept through a change of the voters had no way out](recovery/disk-that-slept-through-a-change.md) | fixed |
| [A replica that was paused for just over half a second stays in doubt for good](recovery/doubt-that-never-ends.md) | fixed |
| [A sound clock's drift passed for lost time](recovery/drift-passes-for-lost-time.md) | fixed |
| [`recover` called a later voter's empty disk sound](recovery/empty-later-voter-is-called-sound.md) | fixed |
| [A refused instruction settled after a recovery, if its date was ahead](recovery/fast-date-outlives-a-recovery.md) | partly fixed |
| [A replica that was shown a forgotten vote took a vouch](recovery/forgotten-vote-takes-a-vouch.md) | fixed |
| [A gateway in doubt keeps its members waiting](recovery/gateway-in-doubt-keeps-its-members.md) | fixed |
| [An interrupted `recover` left the old profile](recovery/interrupted-recover-leaves-the-old-profile.md) | fixed |
| [After an interrupted `recover`, `open` does not repeat a listed revocation](recovery/interrupted-recover-lets-a-revoked-key-back-in.md) | fixed |
| [`--json` hides a revoked key that is in force again](recovery/json-hides-a-revoked-key-that-is-in-force-again.md) | fixed |
| [A key that is replaced again leaves the cluster closed](recovery/key-that-is-replaced-again-as-told-leaves-the-cluster-closed.md) | fixed |
| [A list without its last line break swallowed the next revocation](recovery/list-without-a-last-line-break.md) | fixed |
| [K34: A reader of the log that named no timeline joined two ledgers](recovery/log-without-a-timeline.md) | fixed |
| [A restored peer or a late greeting made a sound replica give up its boot marker](recovery/lower-reading-passes-for-an-uptime.md) | fixed |
| [A minority of wall clocks moves a machine's boot date, and a later restore loses a payment](recovery/minority-moves-the-boot-date.md) | fixed |
| [A peer that had moved to another host accused a sound replica](recovery/moved-peer-accuses.md) | fixed |
| [New voters served members before a recovery was opened](recovery/new-voters-serve-before-the-opening.md) | fixed |
| [An observer closes again while the cluster serves](recovery/observer-closes-again-while-the-cluster-serves.md) | fixed |
| [Observers that were down during a recovery become voters that are open](recovery/observers-that-slept-through-a-recovery-serve-before-the-opening.md) | fixed |
| [A refused payment settles after a recovery, although its `since` is older](recovery/old-since-passes-a-recovery.md) | open |
| [`verify --online` refused a true receipt after two recoveries](recovery/online-check-after-two-recoveries.md) | fixed |
| [`open` revokes a sound key that has the id of a lost one](recovery/open-revokes-a-new-key-that-has-a-lost-keys-id.md) | fixed |
| [On replicas of 0.2.0, `open` revokes the key that replaced a named one](recovery/open-revokes-a-replacement-key.md) | fixed |
| [A key's own revocation is never listed if its answer is lost](recovery/own-revocation-without-an-answer-is-never-listed.md) | fixed |
| [Peers discard the heartbeat that would expose a restored machine](recovery/peers-discard-a-forgotten-heartbeat.md) | fixed |
| [`recover` and `restore` overlooked places that the ledger knew of](recovery/places-that-a-restore-overlooks.md) | fixed |
| [The printed `open` leaves a removed observer in the roster](recovery/printed-open-leaves-a-removed-observer-in-the-roster.md) | fixed |
| [A rebuilt voter closes an open cluster](recovery/rebuilt-later-voter-closes-an-open-cluster.md) | fixed |
| [`recover` failed if it ran just after the disks were lost](recovery/recover-asks-too-soon.md) | fixed |
| [`recover` calls revoked keys in force beside release 0.2.0](recovery/recover-calls-revoked-keys-in-force-beside-the-previous-release.md) | fixed |
| [`recover` named a false height for a disk that an earlier recovery had left out](recovery/recover-from-a-left-out-disk.md) | fixed |
| [`recover` gave up a stopped released voter's payments unasked](recovery/recover-gives-up-a-stopped-released-voter.md) | fixed |
| [`recover` gave up what an observer held](recovery/recover-gives-up-an-observers-blocks.md) | fixed |
| [`recover` gave up what the archive held](recovery/recover-gives-up-archived-blocks.md) | fixed |
| [`recover` was refused both ways once approvals were off](recovery/recover-is-refused-without-approvals.md) | fixed |
| [A recovery admitted a removed observer again](recovery/recovery-admits-a-removed-observer.md) | fixed |
| [A recovery that loses "approvals off" locks itself out](recovery/recovery-that-brings-approvals-back-stays-closed.md) | fixed |
| [After a recovery that loses the operator's change of key, the closed cluster honours neither key](recovery/recovery-that-loses-a-new-operator-key-honours-no-key.md) | fixed |
| [A recovery voided its own order](recovery/recovery-voids-its-own-order.md) | fixed |
| [A released voter stayed closed after `kestrel open`](recovery/released-voter-stays-closed.md) | fixed |
| [A repeated `recover --cut` settles the payment of a key that it names](recovery/repeated-cut-settles-an-earlier-revoked-keys-payment.md) | fixed |
| [A repeated `recover` ignored `--revoked`](recovery/repeated-recover-ignores-a-key.md) | fixed |
| [A replica that is rebuilt before the opening needs the dismissed approvers](recovery/replica-rebuilt-before-the-opening-needs-the-dismissed-approvers.md) | fixed |
| [A restore counts an approver that the old disks show as revoked](recovery/restore-counts-an-approver-that-the-old-disks-show-revoked.md) | fixed |
| [A restore overlooks a daily key's own revocation in the logs](recovery/restore-overlooks-a-daily-keys-own-revocation-in-the-logs.md) | fixed |
| [`restore` misses a revocation that only the old disks' logs hold](recovery/restore-overlooks-a-revocation-in-the-old-disks-logs.md) | fixed |
| [A replica that is restored by a moment can win the same term twice](recovery/restored-candidate-wins-a-term-twice.md) | stated limit |
| [A restored leader that restarted or rebooted kept its rival blocks](recovery/restored-leader-keeps-rivals.md) | fixed |
| [A leader that was restored by a moment stopped as diverged](recovery/restored-leader-stops-as-diverged.md) | fixed |
| [A restored replica stayed down if the first peer that it heard had rebooted](recovery/restored-replica-stays-down.md) | fixed |
| [A restored machine that no peer can tell loses a payment, or hides it from a read](recovery/restores-that-no-peer-can-tell.md) | stated limit |
| [A recovery brought back a listed key of the operator's in silence](recovery/revived-key-of-the-operator.md) | fixed |
| [A second restore brought back a key that `open` had revoked](recovery/revocation-by-open-is-never-listed.md) | fixed |
| [A revocation whose answer was lost was never listed](recovery/revocation-without-an-answer.md) | fixed |
| [A recovery or a restore brought back keys that were known to be revoked](recovery/revocations-are-known-only-to-the-ledger.md) | fixed |
| [A revoked approver counted for a restore](recovery/revoked-approver-restores.md) | fixed |
| [A revoked key pays again after a recovery or a restore](recovery/revoked-key-is-back-after-a-recovery.md) | partly fixed |
| [Salvaged snapshots were set aside as damaged](recovery/salvaged-snapshots-count-as-damaged.md) | fixed |
| [A sound replica restarts after one peer's restore and the other's reboot](recovery/sound-replica-restarts-beside-a-restored-one.md) | fixed |
| [A machine that had been restored could not tell that a peer was restored next](recovery/stale-saved-clocks.md) | fixed |
| [`recover`, `open` and `bootstrap` succeeded while a replica was still untrusted](recovery/success-before-all-are-trusted.md) | fixed |
| [Two restored machines bore each other out, and lost a payment](recovery/two-restored-machines.md) | fixed |
| [Losses that no replica can detect](recovery/undetectable-losses.md) | stated limit |
| [A voter goes back to the old timeline during a recovery](recovery/voter-goes-back-to-the-old-timeline.md) | fixed |

## Retention

| Bug | Status |
|---|---|
| [B2: One peer's guess at the retention clock aged another replica's history](retention/B2-one-peers-clock-ages-history.md) | fixed |
| [F6: Young blocks that retention had not read were called too old](retention/F6-unread-segments-not-offered.md) | fixed |
| [F8: Young segments that showed no date were not offered](retention/F8-undated-segments-not-offered.md) | fixed |
| [F9: A restore by a clock that is behind makes retention take young blocks](retention/F9-restore-by-a-slow-clock.md) | fixed |
| [F11: A replica offered its peers a gap that every replica lacked](retention/F11-gap-on-offer.md) | fixed |
| [H12: A retention that freed a long history took quadratic time](retention/H12-quadratic-retention.md) | fixed |
| [I2 and I3: A retention clock that began above missing blocks was still given to peers](retention/I2-guessed-clock-is-shared.md) | fixed |
| [I6: A rebuilt replica fetches far more than its retention](retention/I6-rebuild-fetches-past-retention.md) | fixed |
| [I7: A clock that began at the end of a segment ages that segment's earlier blocks elsewhere](retention/I7-clock-begins-at-a-segments-end.md) | fixed |
| [I8: A start on a full disk writes an index before retention has freed anything](retention/I8-start-indexes-before-it-frees.md) | fixed |
| [I9: A guess that was taken above the floor passes for a sound clock after damage](retention/I9-taken-guess-loses-its-beginning.md) | fixed |
| [I10: A peer's retention clock with the greatest height stopped a replica](retention/I10-peers-clock-overflows.md) | fixed |
| [L3: Another disk's floor deleted the history](retention/L3-strangers-floor.md) | fixed |
| [L4: the simulator's oracle rejected a retention that lags after a pause](retention/L4-retention-lags-after-a-pause.md) | fixed |
| [L4: Clocks that were ahead for some seconds deleted the history](retention/L4-wrong-clocks.md) | fixed |
| [L5: linearizable reads wrote history past every limit](retention/L5-reads-erase-history.md) | fixed |
| [L9: History was called too old while the replicas that kept it were down](retention/L9-too-old-while-keepers-are-down.md) | fixed |
| [O3: A retry from an expired gap was sent after a block that did not hold it](retention/O3-wrong-reason-for-a-retry.md) | fixed |
| [Q6: One clock that is behind makes retention delete payments that are seconds old](retention/Q6-clock-behind-ages-new-blocks.md) | fixed |
| [Q7: Four unreadable segments stop retention by age](retention/Q7-unreadable-segments-stop-retention.md) | fixed |
| [Q11: A new leader's empty block made retention take young blocks](retention/Q11-empty-block-ages-history.md) | fixed |
| [Q12: Young segments that begin with an empty block are not offered](retention/Q12-young-segments-not-offered.md) | fixed |
| [R1: A rebuilt replica deleted history early](retention/R1-rebuilt-replica-deletes-history-early.md) | fixed |
| [R2: Statements of blocks that were kept were called too old](retention/R2-statements-beside-a-gap.md) | fixed |
| [R3: A retry was too old although a peer answered it](retention/R3-too-old-although-a-peer-answers.md) | fixed |
| [R4: Frequent restarts stopped a retention by age above a hole](retention/R4-restarts-stop-retention-above-a-hole.md) | fixed |
| [V5: Retention by age never began if the oldest block was lost everywhere](retention/V5-hole-stops-retention-by-age.md) | fixed |
| [V6: `retention_days` frees nothing on a full disk soon after a restore](retention/V6-age-frees-nothing-after-a-restore.md) | fixed |
| [W13: `retention_mib = N` kept as little as N - 32](retention/W13-retention-kept-less.md) | fixed |
| [Y6: A gap that every peer had let expire stayed open](retention/Y6-gap-that-every-peer-let-expire.md) | fixed |
| [Another cluster's archiver made a cluster healthy](retention/another-clusters-archiver.md) | fixed |
| [An archive that lost the record of its start forgot its history](retention/archive-forgets-its-start.md) | fixed |
| [The floor rose over an archive that had lost its name](retention/archive-loses-its-name.md) | fixed |
| [An archive that lost its timeline restored the old ledger](retention/archive-loses-its-timeline.md) | fixed |
| [`--timeline` read another timeline than was named](retention/archive-reads-another-timeline.md) | fixed |
| [An archiver forgot the other's report at a snapshot](retention/archiver-forgets-the-others-report.md) | fixed |
| [The archiver never read its new signing key](retention/archiver-keeps-its-old-key.md) | fixed |
| [The archiver slept through a quick recovery](retention/archiver-sleeps-through-a-recovery.md) | fixed |
| [A bad sector stops the archiver for good](retention/bad-sector-stops-the-archiver.md) | fixed |
| [K13: An id without `since` was paid again past retention](retention/bare-id-paid-again.md) | fixed |
| [A copy whose sync had failed counted as stored](retention/copy-whose-sync-failed.md) | fixed |
| [A damaged record of an old alarm made the archive unreadable](retention/damaged-alarm-record.md) | fixed |
| [A damaged handover made the whole archive unreadable](retention/damaged-handover.md) | fixed |
| [An observer never made its damaged index of the archive again](retention/damaged-outline-stays-damaged.md) | fixed |
| [A damaged pack stopped the archiver for good](retention/damaged-pack-stops-the-archiver.md) | fixed |
| [One decayed bit in one copy of the archive spoils an old receipt](retention/decayed-signature-spoils-an-old-receipt.md) | fixed |
| [A failed read let a fork into the archive](retention/failed-read-lets-a-fork-in.md) | fixed |
| [`archive fill` stopped at a damaged pack](retention/fill-stops-at-a-damaged-pack.md) | fixed |
| [The first requests for history were not paced, and their answers held up final blocks](retention/first-pieces-of-history-are-not-paced.md) | fixed |
| [An archive's first snapshot vanishes unnoticed](retention/first-snapshot-vanishes.md) | fixed |
| [`floor raise` deleted history without proof that it was kept](retention/floor-is-raised-without-proof.md) | fixed |
| [A statement is too old if the floor passes its newest block](retention/floor-passes-a-statements-end.md) | fixed |
| [The floor passed blocks below the archive's start](retention/floor-passes-blocks-below-the-archive.md) | fixed |
| [The floor rose over an archive that could not be read](retention/floor-rises-over-an-unreadable-archive.md) | fixed |
| [The floor rose over an archive that had lost a handover](retention/floor-rises-without-a-handover.md) | fixed |
| [K18: The floor takes one archiver's word](retention/floor-takes-one-archivers-word.md) | partly fixed |
| [A start on a full disk stranded a peer that was needed for a majority](retention/full-disk-strands-a-peer.md) | partly fixed |
| [A floor that a recovery gave up let an id be paid twice](retention/given-up-floor.md) | fixed |
| [An observer's index of the archive stops short, and old reads fail](retention/index-of-the-archive-stops-short.md) | fixed |
| [A loss that lay across the floor was never fetched again](retention/loss-across-the-floor.md) | fixed |
| [K48: One lost block stopped every plain transfer](retention/lost-block-stops-plain-transfers.md) | fixed |
| [A new id was too old if the floor rose during its search](retention/new-id-is-too-old-while-the-floor-rises.md) | fixed |
| [The record of a recovery hid archived payments that it had kept](retention/new-timeline-hides-kept-blocks.md) | fixed |
| [An id with an unused number is paid again past retention](retention/numbered-id-paid-again.md) | fixed |
| [An observer does not start without the disk of its cache](retention/observer-needs-the-disk-of-its-cache.md) | fixed |
| [K22: An offer past retention could be made again as it ended](retention/offer-made-again-as-it-ends.md) | fixed |
| [An old payment is called too old while its observer cannot read the archive](retention/old-read-is-called-too-old.md) | fixed |
| [An old statement from a sound bucket was called too old](retention/old-statement-outlasts-its-attempt.md) | fixed |
| [One wrong answer set a sound pack aside](retention/one-wrong-read-sets-a-pack-aside.md) | fixed |
| [The kept half of a pack that a recovery had cut was miscounted](retention/pack-that-a-recovery-cut.md) | fixed |
| [A reader never opened a busy archive](retention/reader-chases-the-archiver.md) | fixed |
| [K5: A gateway that was copying its history paid a retained id again](retention/rebuilt-gateway-believes-a-later-since.md) | fixed |
| [A device that was mounted again lacked blocks unnoticed](retention/remounted-copy-lacks-blocks.md) | fixed |
| [`archive resolve` brought back a broken snapshot](retention/resolve-lists-a-broken-snapshot.md) | fixed |
| [A restore failed at an accepted loss below the floor](retention/restore-fails-at-an-accepted-loss.md) | fixed |
| [A search called a retained payment too old](retention/retained-payment-too-old.md) | fixed |
| [K38: A return of a payment past retention was refused as unknown](retention/return-past-retention.md) | fixed |
| [`archive scrub` succeeded although a write had failed](retention/scrub-hides-a-failed-write.md) | fixed |
| [A scrub hid the loss of the last pack](retention/scrub-hides-a-lost-last-pack.md) | fixed |
| [A decayed pack that a scrub had found raised no alarm](retention/scrub-leaves-a-decayed-pack.md) | fixed |
| [A scrub left out blocks that a recovery gave up](retention/scrub-leaves-out-given-up-blocks.md) | fixed |
| [A scrub stopped at a pack that it could not move](retention/scrub-stops-at-an-unmovable-pack.md) | fixed |
| [A long search cannot pass a pack that the archive has lost](retention/search-cannot-pass-a-lost-pack.md) | fixed |
| [A statement's search for an offer's details had no bound](retention/search-for-an-offers-details-has-no-bound.md) | fixed |
| [The second return of a batch was too old](retention/second-return-of-a-batch.md) | fixed |
| [A second scrub passed an archive that had no snapshot](retention/second-scrub-passes-a-lost-snapshot.md) | fixed |
| [A short archive was restored without a word](retention/short-archive-is-restored.md) | fixed |
| [K21: A `since` above the ledger hid a payment, or had it paid again](retention/since-above-the-ledger.md) | fixed |
| [A payment that a restore lost could not be sent again with its `since`](retention/since-of-a-lost-block.md) | fixed |
| [A day that was never closed was called too old](retention/skipped-day-is-too-old.md) | fixed |
| [A snapshot that was put back stayed lost](retention/snapshot-put-back-stays-lost.md) | fixed |
| [An observer deletes its sound index of the archive](retention/sound-index-of-the-archive-is-deleted.md) | fixed |
| [Blocks that another pack held were called lost](retention/spare-pack-raises-an-alarm.md) | fixed |
| [A statement that ended just below the floor was empty](retention/statement-ends-just-below-the-floor.md) | fixed |
| [A statement with no start was too old while the floor rose](retention/statement-while-the-floor-rises.md) | fixed |
| [`status` called blocks lost that an observer held](retention/status-overlooks-an-observers-blocks.md) | fixed |
| [An acceptance that was too old paid after a failover](retention/too-old-acceptance-pays.md) | fixed |
| [A copy of the archive counted as complete before it was checked](retention/unchecked-copy-counts-as-complete.md) | fixed |
| [An archive without a snapshot was called healthy](retention/vanished-snapshot-goes-unnoticed.md) | fixed |

## Rules

| Bug | Status |
|---|---|
| [A change of model in the closing block wiped the day's debts](rules/change-of-model-in-the-closing-block.md) | fixed |
| [A change to net overlooked a withdrawn credit behind an overdraft](rules/change-to-net-overlooks-a-shortfall.md) | fixed |
| [A change to prefunded forgot the debt of a credit that was paid out](rules/change-to-prefunded-forgets-a-debt.md) | fixed |
| [A close overtook the record of a payout](rules/close-overtakes-a-record.md) | fixed |
| [One member's expiries kept another's money reserved](rules/expiries-wait-behind-another-member.md) | fixed |
| [A forgotten number of the files' client is used again](rules/forgotten-file-number-is-used-again.md) | fixed |
| [A logbook cannot suspend a member while the date is in doubt](rules/logbooks-setting-waits-for-the-date.md) | fixed |
| [K4: A credit was settled and withdrawn too, in a currency with no model](rules/no-model-pays-twice.md) | fixed |
| [The operator's feed asked it to pay out its own settlement](rules/operator-is-asked-to-pay-its-own-settlement.md) | fixed |
| [An order to retire clients stops at a span that is retired](rules/order-stops-at-a-retired-span.md) | fixed |
| [A credit that rules 4 left in a second account is spent](rules/paid-out-credit-in-a-second-account.md) | fixed |
| [A prefunded close freed no cap beside an unlimited overdraft](rules/prefunded-close-needs-room.md) | fixed |
| [The remedy for a currency with no model invited a second payout](rules/remedy-invites-a-second-payout.md) | fixed |
| [A credit that backed a reservation was paid out](rules/reserved-credit-is-paid-out.md) | fixed |
| [A return that meets the activation of rules 5 is barred by its own claim](rules/return-meets-the-activation.md) | fixed |

## Security

| Bug | Status |
|---|---|
| [A2: After a recovery, `kestrel member keys add` put a leaked key back in force](security/A2-leaked-key-added-again.md) | fixed |
| [A4: A closed replica showed its console to a revoked key of the operator's](security/A4-console-of-a-closed-replica.md) | fixed |
| [A7: The admin port keeps a connection that has shown a revoked key](security/A7-admin-port-keeps-a-revoked-connection.md) | fixed |
| [A8: The console shows a reference unescaped in the whole receipt](security/A8-console-passes-on-an-override.md) | fixed |
| [F10: No header covers a block's `holds_from`](security/F10-holds-from-under-no-hash.md) | fixed |
| [K1: `kestrel init --genesis` printed a key if it was given the key's file](security/K1-key-quoted-as-a-column.md) | fixed |
| [K2: Strangers left closed sockets with the kernel at the peer port](security/K2-closed-sockets-at-the-peer-port.md) | fixed |
| [K3: One balance proof let a neighbour see when its owner next paid](security/K3-one-proof-shows-the-next-payment.md) | fixed |
| [L1: A member planted a block in its own requests, and the cluster executed it](security/L1-planted-block.md) | fixed |
| [M5: The console showed a reference's line and paragraph separators as they were](security/M5-console-passes-on-a-line-separator.md) | fixed |
| [S1: one connection grew a replica without bound](security/S1-unbounded-connection.md) | fixed |
| [S2: A replica's TLS key alone moved money and read payments](security/S2-tls-key-alone.md) | fixed |
| [S4: one member pinned more TCP memory than a machine has](security/S4-kernel-memory.md) | fixed |
| [S5: No header covered the balances and owners that statements show](security/S5-openings-under-no-hash.md) | fixed |
| [S6: Three exposures that the documents admitted](security/S6-admitted-exposures.md) | partly fixed |
| [S7: the guides exposed a key, and advised too little memory](security/S7-unsafe-advice.md) | fixed |
| [S8: A stranger kept restarted replicas apart](security/S8-stranger-keeps-replicas-apart.md) | fixed |
| [S9: a key paid without a valid certificate, although one was required](security/S9-members-certificates.md) | fixed |
| [U5: a replica started with a `tls.key` that had no sealed line](security/U5-unsealed-tls-key.md) | fixed |
| [Y5: A secret was logged when its file was named as the settings or the profile](security/Y5-secret-in-a-parse-error.md) | fixed |
| [Z2: Strangers pinned the kernel's memory in sockets that the replica had closed](security/Z2-closed-sockets.md) | fixed |
| [CI checks no advisories](security/advisories-need-the-internet.md) | partly fixed |
| [An approver's key that nobody holds can stop every order](security/approver-whom-nobody-holds.md) | partly fixed |
| [A key that may only read wrote history without limit](security/bearer-key-writes-history.md) | fixed |
| [A few members cut the others to 1,024 offers or returns](security/crowded-tables.md) | fixed |
| [The members' default limits can add up to more than a replica's memory](security/default-limits-add-up.md) | open |
| [The operator's full key could bar a funding](security/full-key-bars-a-funding.md) | fixed |
| [A stolen gateway can lie about what its history holds](security/gateways-evidence-is-believed.md) | open |
| [A gateway that lagged denied the retry of a settled payment](security/lagging-gateway-denies-a-payment.md) | fixed |
| [A member wrote 140 times its limit on history](security/long-commands-pass-the-limit-on-history.md) | fixed |
| [One member's feeds took gigabytes](security/long-commands-pass-the-memory-budget.md) | fixed |
| [A member passed its limit on ranges](security/member-passes-its-limit-on-ranges.md) | fixed |
| [`member show` hid an archiver's key](security/member-show-hides-an-archivers-key.md) | fixed |
| [The next observer got the key that an order had removed](security/next-observer-gets-a-removed-key.md) | fixed |
| [One key can do what cannot be undone](security/one-key-does-what-cannot-be-undone.md) | fixed |
| [One member can push the others' history off the replicas](security/one-member-pushes-out-history.md) | open |
| [One member's search stalled every gateway](security/one-search-stalls-a-gateway.md) | fixed |
| [K78: The operator's ranges have no limit](security/operators-ranges-have-no-limit.md) | fixed |
| [A key that only reads shut the operator out](security/read-key-shuts-the-operator-out.md) | fixed |
| [A recovery could take a forged snapshot](security/recovery-takes-a-forged-snapshot.md) | fixed |
| [Replicas that lacked `approvers.toml` could be recovered without an order](security/recovery-without-approvers.md) | fixed |
| [One refused call stopped every replica](security/refused-call-stops-every-replica.md) | fixed |
| [A revoked key closed a healthy cluster](security/revoked-key-closes-the-cluster.md) | fixed |
| [A revoked key's search found later payments](security/revoked-key-finds-later-payments.md) | fixed |
| [A revoked key read at a machine that had been suspended](security/revoked-key-outlives-a-suspension.md) | fixed |
| [The status page named the members that send no `since`](security/status-names-members.md) | fixed |
| [A stolen observer could keep its followers on an old state](security/stolen-observer-holds-back-its-followers.md) | fixed |
| [A suspended member's open offers still paid](security/suspended-members-offers-pay.md) | fixed |
| [Unread refusals held five times a member's memory budget](security/unread-refusals-pass-the-budget.md) | fixed |

## Server

| Bug | Status |
|---|---|
| [A6: A number next to a used one is stopped behind one that is over bound](server/A6-neighbour-behind-over-bound.md) | stated limit |
| [G4: A bank's single payments keep it from reading](server/G4-payments-starve-reads.md) | fixed |
| [H6: a reader that paused held up the rest of its member](server/H6-paused-readers.md) | fixed |
| [H9: a full `witness_dir` stopped a replica](server/H9-full-witness-dir.md) | fixed |
| [H12: four small ways in which a replica stayed down or hung](server/H12-server-stays-down.md) | fixed |
| [K4: Balance proofs held up everybody's transfers](server/K4-proofs-hold-up-transfers.md) | fixed |
| [K5: A wrong setting is called a failing disk](server/K5-wrong-setting-is-called-a-failing-disk.md) | fixed |
| [K6: A statement with two starts is called too old](server/K6-statement-with-two-starts.md) | fixed |
| [Q9: Batches that are refused use the execution thread, and nobody pays for that](server/Q9-refused-batches-use-execution.md) | fixed |
| [Q10: Valid batches that are refused still use the execution thread](server/Q10-valid-refused-batches-use-execution.md) | fixed |
| [W1: a statement that ended past retention showed a false balance](server/W1-statement-past-retention.md) | fixed |
| [W2: a replica that lagged gave an empty page and called it the last](server/W2-short-page-at-a-lagging-replica.md) | fixed |
| [W6: a replica with a hung disk served an empty feed](server/W6-hung-disk.md) | fixed |
| [W12: at the limit on ranges, a batch was decided back to front](server/W12-batch-order.md) | fixed |
| [W13: three small wrong answers of the server](server/W13-server-answers.md) | fixed |
| [W15: `status` said healthy while disks hung or certificates had ended](server/W15-healthy-when-it-is-not.md) | fixed |
| [Y3: `tuning.link_mbit = 0` stalled the cluster](server/Y3-link-of-zero.md) | fixed |
| [Y4: Without a majority, a replica that was told to stop answered nothing that it held](server/Y4-drain-without-a-majority.md) | fixed |
| [Y8: A drain told a batch that it had recorded nothing, and it was recorded](server/Y8-turned-away-but-recorded.md) | fixed |
| [Z3: A statement with no start left out payments in silence](server/Z3-short-statement.md) | fixed |
| [A lost gateway's members waited over a second at their spare](server/a-crowd-swamps-its-spare.md) | fixed |
| [An acceptance overtook its own waiting offer](server/acceptance-overtakes-its-offer.md) | fixed |
| [A blackout that reset one clock to 1970 stalled all seven](server/clock-of-1970.md) | fixed |
| [No receipt from a block that closed a day had its signature](server/closing-block-loses-signatures.md) | fixed |
| [A corrupt row in memory is given out as a balance](server/corrupt-row-is-read.md) | fixed |
| [K39: A day's sums of payments wrapped around](server/days-sum-wraps.md) | fixed |
| [A finished growth is called unsafe after restarts](server/finished-growth-is-degraded.md) | fixed |
| [An idle stream stalled a channel with small windows](server/idle-stream-stalls-small-windows.md) | partly fixed |
| [A crowd's large batches shut light members out](server/large-batches-shut-light-members-out.md) | fixed |
| [A payee that had fallen behind never caught up](server/late-payee-never-catches-up.md) | fixed |
| [An event of a live feed could wait a second](server/live-event-waits-for-the-next-page.md) | fixed |
| [Later requests overtook one that was mistimed, or held back under a retired client](server/mistimed-request-is-overtaken.md) | fixed |
| [A newcomer with the id of a voter that was just dropped never joined](server/newcomer-takes-itself-for-released.md) | fixed |
| [One payment's notices made a shared read take seconds](server/notices-multiply-a-shared-read.md) | fixed |
| [One wrong clock judged the close of a day](server/one-clock-judges-a-close.md) | fixed |
| [One member held a lane for a fifth of a second](server/one-member-holds-the-lane.md) | fixed |
| [An open stream took about 7 KiB more than it was charged](server/open-stream-is-undercharged.md) | fixed |
| [A sound payment was invalid while the date was in doubt](server/payment-is-invalid-while-the-date-is-in-doubt.md) | fixed |
| [K83: A program could close tomorrow by a slip](server/program-closes-tomorrow.md) | fixed |
| [A POST passed over a timeline in its query](server/query-of-a-post.md) | fixed |
| [A raw `set_roster` could drop every voter, or make an unsafe growth](server/raw-roster-is-unchecked.md) | fixed |
| [The recalls of a large file got no answer](server/recalls-of-a-large-file-get-no-answer.md) | fixed |
| [A batch with a recent `since` was refused within its credit](server/recent-since-is-refused-for-load.md) | fixed |
| [An acceptance that was refused paid after all](server/refused-acceptance-pays.md) | partly fixed |
| [Released disks were called replaceable before any new voter had begun](server/released-disks-replaceable-too-soon.md) | fixed |
| [No feed showed that the operator had released a hold](server/released-hold-is-in-no-feed.md) | fixed |
| [A released voter failed an empty feed as out of touch](server/released-voter-fails-a-feed.md) | fixed |
| [Repeats after a stall took minutes, and shut other members out](server/repeats-after-a-stall-take-minutes.md) | fixed |
| [Feeds that resumed together, or two old statements, stopped every read of the history](server/resumed-feeds-stop-every-read.md) | fixed |
| [A roster that skipped an epoch got no answer](server/roster-that-skips-an-epoch-gets-no-answer.md) | fixed |
| [The second ordering of a batch hid the first, or reversed it](server/second-ordering-hides-the-first.md) | fixed |
| [Offers of under a second make a member silent](server/short-offers-make-a-member-silent.md) | fixed |
| [A link kept small TCP segments for good](server/small-segments-for-good.md) | fixed |
| [Requests that could settle, or had, were called invalid](server/sound-request-is-called-invalid.md) | fixed |
| [A large member waits over a second on its spare connection](server/spare-connection-is-cold.md) | fixed |
| [Stalls under load and at scale that have no test](server/stalls-that-are-not-traced.md) | open |
| [A stream stayed charged for its largest message](server/stream-is-charged-for-an-old-message.md) | fixed |
| [K60: Withdrawals and settlements used a currency up for good](server/supply-is-used-up.md) | fixed |
| [The table of open offers moves under overload](server/table-of-offers-moves-under-overload.md) | fixed |
| [Each pause in the input made the kernel walk every member's socket](server/the-beat-walked-every-socket.md) | fixed |

## Storage

| Bug | Status |
|---|---|
| [E1: A start panicked while it set blocks aside](storage/E1-start-panics-setting-blocks-aside.md) | fixed |
| [L2: After a failed sync of the history, the next reboot lost final blocks](storage/L2-failed-sync.md) | fixed |
| [L7: A log that was cut short passed for sound](storage/L7-log-cut-short.md) | fixed |
| [L8: Copies of the history decayed while `kestrel status` said healthy](storage/L8-copies-decay-unseen.md) | fixed |
| [L10: A salvage gave up sound blocks for one bit in an index](storage/L10-salvage-and-a-damaged-index.md) | fixed |
| [L12: One passing read error at a peer made a rebuilt replica give up history](storage/L12-read-error-at-a-peer.md) | fixed |
| [L13: One block that was lost everywhere stranded all older ones](storage/L13-one-lost-block.md) | fixed |
| [L14: A skip index was finished from blocks that had been given up](storage/L14-skip-index-of-blocks-given-up.md) | fixed |
| [R8: A replica still forgot its newest final blocks for a passing read error](storage/R8-bad-sector-in-a-file-filled-downwards.md) | fixed |
| [V1: A replica forgot its newest final blocks for a passing read error](storage/V1-read-error-hides-the-newest-blocks.md) | fixed |
| [Background writes held up the log on every replica at once](storage/background-writes-stall-the-log.md) | fixed |
| [A damaged index stopped every start, or was never made again](storage/damage-in-an-index-went-unrepaired.md) | fixed |
| [A search by reference said that a settled funding did not exist](storage/funding-is-not-found-by-reference.md) | fixed |
| [A lost block of the operator's stops every search by reference](storage/lost-block-stops-every-search.md) | fixed |
| [A lost timeline's file entered a closed volume](storage/lost-timeline-in-a-closed-volume.md) | fixed |
| [A merge filled the reserve, and stopped every replica](storage/merge-fills-the-reserve.md) | fixed |
| [A replica that has lost files refuses its own history as another directory's](storage/own-history-files-are-called-foreign.md) | fixed |
| [A replica at a quota on inodes stopped again and again](storage/quota-on-inodes.md) | fixed |
| [The repair of a new segment forgot which ids its lost block does not have](storage/repair-forgets-what-a-lost-block-lacks.md) | fixed |
| [A restart after many expiries needed twice the memory](storage/restart-after-many-expiries.md) | fixed |
| [A search by id listed one return twice](storage/return-is-found-twice.md) | fixed |
| [Room that was made during a snapshot stopped every replica](storage/room-during-a-snapshot.md) | fixed |
| [A start loaded all ids into memory, or opened every segment](storage/start-loads-all-ids.md) | fixed |
| [Five days of ids took more reads than an ordinary disk does](storage/uncached-ids-exhaust-the-disk.md) | fixed |
| [An undated first block made the disk seem to last far longer](storage/undated-first-block-hides-growth.md) | fixed |

## Tests

| Bug | Status |
|---|---|
| [E6: the simulator's machines never reset a connection after a power cut](tests/E6-simulator-had-no-resets.md) | fixed |
| [G3: No test noticed three bugs that were planted in the copy of a log](tests/G3-untested-rules-of-the-copy.md) | fixed |
| [T1: two tests of the backstop failed on a busy machine](tests/T1-unanswered-pings.md) | fixed |
| [T2: tests of `kestrel recover` raced a survivor that still led](tests/T2-recover-races-the-leader.md) | fixed |
| [T3: a test gave a backup 10 s, and took the majority away](tests/T3-backup-without-a-majority.md) | fixed |
| [T4: a cluster whose machines were all starved made no progress](tests/T4-starved-tests.md) | fixed |
| [T5: two tests of attacks fail on a starved machine](tests/T5-newcomers-on-starved-cores.md) | open |
| [T6: a test of a member's reads failed now and then](tests/T6-reads-on-the-execution-thread.md) | fixed |
| [T7: the check's flood never settled, because the check kept abandoning it](tests/T7-check-chokes-its-own-flood.md) | fixed |
| [T8: nine tests could say `ok` without running](tests/T8-tests-that-did-not-run.md) | fixed |
| [T9: Schemathesis failed inside Python itself](tests/T9-schemathesis-threads.md) | fixed |
| [T11: two tests gave a replica a fixed time to refuse its files](tests/T11-slow-refusal.md) | fixed |
| [T12: a test damaged a snapshot that was not there yet](tests/T12-no-snapshot-to-damage.md) | fixed |
| [T13: a test's replica got a port that was taken for UDP](tests/T13-port-taken-for-udp.md) | fixed |
| [T14: the test of churn saw a long outage, and a slow backup, on starved cores](tests/T14-outage-on-starved-cores.md) | open |
| [T15: the test of idle connections could not end in one of its ways](tests/T15-count-that-comes-late.md) | fixed |
| [T16: a test asked a replica for its reason while a peer was silent](tests/T16-readiness-in-a-silence.md) | fixed |
| [T17: a test cut off a replica that no longer led](tests/T17-lead-moves-before-the-cut.md) | fixed |
| [T18: the storm's judge rejected true errors after a recovery](tests/T18-judge-rejects-a-void-token.md) | fixed |
| [T19: a benchmark's member was not ready in 120 s](tests/T19-member-does-not-connect.md) | open |
| [T20: a member's address became known only after its first answer](tests/T20-address-known-too-late.md) | fixed |
| [T21: the storm forbade a restart that the runbook describes](tests/T21-storm-forbids-a-documented-restart.md) | fixed |
| [Z6: The Schemathesis test failed although every response was right](tests/Z6-schemathesis-health-check.md) | fixed |
| [A case assumed that packs are written in order](tests/case-assumed-an-order-of-packs.md) | fixed |
| [A test lost its disks before its change of the voters was ordered](tests/change-not-yet-ordered.md) | fixed |
| [K38: the newest parsers had no fuzz target](tests/new-parsers-had-no-fuzz-target.md) | fixed |
| [The outside check called a batch reordered when one request had been decided before](tests/rival-that-is-a-copy.md) | fixed |
| [The case of a slow uplink needs its whole load in the first five seconds](tests/slow-uplink-case-needs-its-load-at-once.md) | fixed |
| [A test read the status twice, and expected the same answer](tests/status-read-twice.md) | fixed |
| [The time table fails on a straggler](tests/time-table-fails-on-a-straggler.md) | fixed |

## Upgrades

| Bug | Status |
|---|---|
| [F7: A bad sector in an earlier state stops an upgrade, and the error forbids the remedy](upgrades/F7-earlier-state-with-a-bad-sector.md) | fixed |
| [I1, I4 and I5: Earlier states filled a disk and stayed on it, and a foreign one ended the copying](upgrades/I1-earlier-states-on-a-full-disk.md) | fixed |
| [J10: The spared blocks grow far beyond the history](upgrades/J10-spared-blocks-outgrow-the-history.md) | fixed |
| [J11: A start on a full disk needs space before it removes the spared blocks](upgrades/J11-start-needs-space-before-it-frees-spared-blocks.md) | fixed |
| [J12: A bad sector in a spared file stops an upgrade, and the error forbids the remedy](upgrades/J12-spared-file-with-a-bad-sector.md) | fixed |
| [J13: A start removes the spared files before it refuses another's manifest](upgrades/J13-refused-start-removes-spared-files.md) | fixed |
| [Q8: A bad sector in a file that the start has deleted stops an upgrade once](upgrades/Q8-deleted-file-stops-an-upgrade.md) | fixed |
| [R5: An unrelated kept file and a gap stopped every upgrade](upgrades/R5-kept-file-stops-an-upgrade.md) | fixed |
| [R6: After a read error in a build's first start, the service was not restarted](upgrades/R6-read-error-is-not-restarted.md) | fixed |
| [V3: A passing read error let a wrong verdict go unnoticed for good](upgrades/V3-read-error-excuses-a-wrong-verdict.md) | fixed |
| [V4: A bad copy of an old block stops a sound release](upgrades/V4-bad-copy-stops-a-sound-release.md) | fixed |
| [V7: The upgrade guide spared the other replicas after a check that had only hashed](upgrades/V7-upgrade-guide-trusts-a-partial-check.md) | fixed |
| [W11: a release that was rolled back served on results that it could not reproduce](upgrades/W11-rollback-past-a-snapshot.md) | fixed |
| [A cursor from a lost block passed after a backup of 0.1.0 was restored](upgrades/cursor-passes-an-old-backup.md) | fixed |
| [An emptied replica of a restored migration called new ids too old](upgrades/emptied-replica-calls-new-ids-too-old.md) | fixed |
| [K49: A migrated ledger of over 100,000 positions cannot close a day](upgrades/migrated-ledger-cannot-close.md) | partly fixed |
| [The migrated log misdated the holds of old blocks](upgrades/migrated-log-misdates-holds.md) | fixed |
| [The migration believed no boot marker of 0.1.0](upgrades/migration-ignores-old-boot-markers.md) | fixed |
| [The migration set the floor below blocks that nobody held](upgrades/migration-misplaces-the-floor.md) | fixed |
| [One flipped bit made the migration delete a segment](upgrades/migration-passes-over-a-damaged-segment.md) | fixed |
| [An observer of a migrated ledger called header 0 too old](upgrades/observer-lacks-the-first-header.md) | fixed |
| [Observers that lack the rules are promoted](upgrades/observers-that-lack-the-rules.md) | fixed |
| [Missing blocks of the first rules stopped payments by id](upgrades/old-blocks-stop-ids.md) | fixed |
| [A gateway of 0.4.0 made an offer without its deadline](upgrades/old-gateway-drops-a-deadline.md) | fixed |
| [A replica that was empty at the migration refused a good cursor](upgrades/plan-lacks-certificates.md) | fixed |
| [No program of 0.2.0 could close a day ahead of UTC](upgrades/previous-release-cannot-close-early.md) | fixed |
| [A repeated migration forgot that the disk was current](upgrades/repeated-migration-forgets-a-current-disk.md) | fixed |
| [A repeated migration overwrote the last copy of history](upgrades/repeated-migration-overwrites-history.md) | fixed |
| [A rollback just at the end of rules 2 leaves a history that no later release can execute](upgrades/rollback-at-the-end-of-rules-2.md) | fixed |
| [New rules started under new voters that lacked them](upgrades/rules-start-under-new-voters.md) | fixed |
| [A cluster with a wrong result was called healthy](upgrades/wrong-result-without-an-archiver.md) | fixed |
