# The checks of the promises, up to release 0.1.0

**Summary:** The runs and the verdicts of each check from 34ee6a8 to fb52435d, with the promises as they were worded then.

[The list of promises](../../check/promise-list.md) has today's wording and verdicts.

## The check of 34ee6a8

Its first command was `check/run`, and its second `check/run --storm`.

**The column for 34ee6a8 is only what random faults showed.** They found two of the audit's fifty or so bugs, and cases aimed at one promise each
found the rest. So a repeat also needs aimed cases: for the kinds of request and fault behind [the known bugs](../bugs/README.md), and for the rows
that say "not checked". A name that ends in `.py` is that of one of the audit's cases.

That column's counts are from 4 runs of the first command and 19 of the second, 2,318,713 recorded calls, on a machine that was heavily overloaded.
20 more storms ran a build with [`small-bounds.patch`](../../check/small-bounds.patch), which fetches snapshots and seals history far more often. They broke nothing, and are
not counted. Clocks and disks are simulated by a preloaded library, on one machine. "Held" is evidence, not proof.

## The check of f359d67

**63 promises held, 26 were broken, and 3 were not checked.** That commit has most of the first fixes. Its column does not show those that came later, some of them partial:
for S3, W7's receipts, W11, W12 and H7, and for what reviews found in the fixes to L4, L8, L9 and H1. A name such as L8 is a bug's in [the journal](../bugs/README.md) or
[the known issues](../../docs/known-issues.md). † marks a bug that has a test which is expected to fail, and was not tried again here.

The build was the test profile's, and not a release. Every replica was its own process, on one machine with 2 to 19 runnable threads for each core.
Nothing ran at 60,000 transfers a second. The counts are from these runs, 534,907 recorded calls in all:

| `check/run` with | Result |
|---|---|
| `--seconds 0 --seed 2202 --rate 1500 --workers 2` | held |
| `--storm --seconds 120 --seed 2201 --rate 1000 --workers 1 --retaining 3 --disasters 0.3` | failed, since the judge did not know the cursors that W7's fix gives after a recovery. The same record held once it did |
| `--storm --seconds 170 --seed 2203 --rate 4000 --workers 2 --retaining 3 --retention-mib 12` | held |
| `--storm --seconds 110 --seed 2204 --rate 4000 --workers 2 --retaining 7 --retention-mib 16 --disasters 0.2` | held, with that judge |

The audit's 72 cases ran unchanged: 60 held, 8 showed their bug (H4, H7 twice, S3, W7, W11, W12, and the restored memory), and 4 gave no verdict.

- Three of those four (L12, L13, S5) make 17,500 blocks by reading, which L5's fix paces to ten a second, and were stopped. L12's and L13's held when they paid for their blocks instead.
  S5's also writes the old format, and was not repeated.
- The fourth (L1, references) finds no page to lose in the new format. It held when it lost any page.
- Three that hold attack a format that is gone: L1's two planted blocks have the old checksum, and S2's impostor on the links speaks the old wire version.
  It is turned away under the new version's number too. Two cases that a review wrote against the first fix of L1 hold.

Of 22 further cases, each aimed at some promises, 18 held. The others are in the rows of P21, P50 and P73, but for one whose history outlasted its `retention_days`, as L4's fix allows.
With one more restart it dropped that history, and showed P78. Six cases from reviews of the fixes, and six of [`cases/`](../../check/cases) that are expected to fail, gave the rest. Only the cases in `cases/` are in this repository.

## The check of 47b0503

**21 promises were broken, and 71 held in what was run.** But 12 of those have an open bug, marked †, whose test was not run here, so they are not known to hold.
Seven bugs were new, Y1 to Y7. None of them lost data or gave a payment a wrong outcome. Random faults found one, and aimed cases the others.

The build was a release. Every replica was its own process, on one machine with up to seven runnable threads for each core. The counts are from these runs, 1,195,217 recorded calls in all:

| `check/run` with | Result |
|---|---|
| `--seconds 120 --seed 4702 --rate 3000 --workers 2` | held |
| `--storm --seconds 150 --seed 4701 --rate 1000 --workers 1 --kinds upgrade kill pause power_cut reboot` | held |
| `--storm --seconds 180 --seed 4703 --rate 1500 --workers 1 --disasters 0.3` | held |
| `--storm --seconds 150 --seed 4704 --rate 3000 --workers 2 --retaining 3 --retention-mib 16 --disasters 0.2` | **failed: Y7**. Every other rule held |
| `--storm --seconds 150 --seed 4705 --rate 3000 --workers 2 --retaining 7 --retention-mib 16` | held |
| `--storm --seconds 170 --seed 4706 --rate 1500 --workers 1 --retaining 3 --retention-mib 12` | held |
| `--storm --seconds 170 --seed 4707 --rate 1500 --workers 1 --retaining 7 --retention-mib 12 --disasters 0.3` | held |
| `--storm --seconds 150 --seed 4708 --rate 1000 --workers 1 --disasters 0.4 --kinds spoil go_back copy kill power_cut failing_disk move` | held |

`kestrel-lab bench` offered 60,000 transfers a second for a minute, twice. With seed 4761 a disk was wiped, a replica restarted, and a leader killed, paused and cut off. All 3,600,000 were
answered and none was wrong, but the busy machine fell behind and averaged 46,000 a second. With seed 4760 the faults added up to five replicas out, by a mistake in their schedule. The cluster
then stalled as it should, and none of the 2,032,090 answers was wrong.

The audit's 72 cases ran unchanged: 64 held, 3 showed their bug (H4, H7 on a lossy network, and the restored memory), and 5 gave no verdict.

- Three (L12, L13, S5) make their blocks by reading, and ran out of time as before. L12's and L13's held when they made them with refused transfers instead. S5's writes the old format, and was not adapted.
- L11's restores a cluster, and does not open it. It held with `kestrel open` added.
- In W10's, `kestrel bootstrap` did not end within 60 s. The replicas' logs were not kept, and the cause is not known. The case held when it was run again in a network of its own, as did 120 other bootstraps.
- As before, three of those that hold attack a format that is gone (L1 twice, and S2), and so show little.

The aimed cases also failed each call of a lone replica to its disk in turn, or killed it there, and damaged each file of a replica and each pair of files. Only those that found a bug are in this repository.

## The check of 6daef47

This shorter check followed the fixes to the bugs above, and has no column. **It found P26 and P36 broken, both by those fixes.** It did not try again the bugs that had a test which was expected to fail,
nor the aimed cases of the last check.

- **P26:** a drain and a recovery each tell a batch that it recorded nothing, and it is then recorded ([Y8 and Y9](../bugs/server/Y8-turned-away-but-recorded.md)). Two new cases show that.
- **P36:** a leader that large packets do not reach stays in office again ([Y10](../bugs/consensus/Y10-abandoned-batches-hide-a-black-hole.md)). The audit's case for H1 shows that.

The build was a release. Every replica was its own process, on one machine with 2 to 8 runnable threads for each core.

| `check/run` with | Calls | Result |
|---|---|---|
| `--storm --seconds 130 --seed 6601 --rate 3000 --workers 2 --retaining 3 --retention-mib 16 --disasters 0.3` | 184,772 | held, with one recovery |
| `--storm --seconds 120 --seed 6602 --rate 1500 --workers 1 --disasters 0.4` | 149,270 | held, with one recovery |
| `--storm --seconds 120 --seed 6603 --rate 3000 --workers 2 --retaining 7 --retention-mib 16` | 148,232 | held |
| `--storm --seconds 70 --seed 6605 --rate 1000 --workers 1 --kinds terminate pause cut split` | 55,806 | held: it did not meet Y8 |
| `--seconds 30 --seed 6604 --rate 2000 --workers 2` | 47,514 | held |

48 of the audit's 72 cases ran, unchanged but for `kestrel open` after a recovery or a restore: 47 held, and one showed Y10. Those that hold include H4's and H7's, which failed at 47b0503,
and those that attack a format that is gone. Not run were the 22 that are in `cases/`, and the two others that make their blocks by reading.

## The check of de2f076

**17 promises were broken, 71 held in what was run, and 4 were not checked.** † marks an open bug whose test was not run here. Such a row is not known to hold.
Five bugs were new. Aimed cases found A1 to A4, and a storm A5. A1 tells a Python caller "settled" of a payment that was not made, and A2 puts a revoked key back in force. None lost data.

P55 is broken as it is worded, by the fix to [W12](../bugs/server/W12-batch-order.md). At the limit on ranges, a batch of the numbers 10 and 2 after 1 cannot both keep its order (P13) and let 2 pass. That is [A6](../bugs/server/A6-neighbour-behind-over-bound.md).

The build was a release. Every replica was its own process, on one machine with one to four runnable threads for each core. The counts are from the first four runs, 822,863 recorded calls in all:

| `check/run` with | Result |
|---|---|
| `--seconds 100 --seed 5103 --rate 3000 --workers 2` | held |
| `--storm --seconds 150 --seed 5100 --rate 1500 --workers 1 --disasters 0.3` | held, with two recoveries |
| `--storm --seconds 150 --seed 5101 --rate 3000 --workers 2 --retaining 3 --retention-mib 16 --disasters 0.2` | held, with one recovery |
| `--storm --seconds 150 --seed 5102 --rate 3000 --workers 2 --retaining 7 --retention-mib 16 --disasters 0.3` | held, with three recoveries |
| `--storm --seconds 120 --seed 5104 --rate 1500 --workers 1 --retaining 3 --retention-mib 12 --disasters 0.4` | **failed: A5**, in its third recovery. The storm gave up with the cluster closed and two replicas down, so the record's log ends at height 12,364. The judge then missed 40 answers, all from later blocks. The one that was looked for is on all five running replicas' disks |
| `--storm --seconds 120 --seed 5105 --rate 1500 --workers 1 --retaining 7 --retention-mib 12` | held |

`kestrel-lab bench --seed 5160` offered 60,000 transfers a second for a minute, with 3 million accounts and 900 members. A disk was wiped, and a leader killed, paused and cut off. It reached
59,933 a second. All 3,600,000 were answered and none was wrong. The longest stall was 538 ms, and the largest replica took 1,981 MiB.

Of the audit's 72 cases, 68 held, one showed its bug (the restored memory), and 3 gave no verdict.

- Those three (L12, L13, S5) make 17,500 blocks by reading, which is paced, and were stopped after four minutes.
- Eight had `kestrel open` added after their recovery or restore. The others ran unchanged.
- As before, three of those that hold attack a format that is gone (L1 twice, and S2), and so show little.

The aimed cases compared statements, feeds, outcomes and receipts across restores, recoveries and a hole in the history. They also walked at random through the operator's procedures, altered receipts,
sent extreme requests, and thinned links under a flood. Most ran on three replicas, and only those that found a bug are in this repository.

## The check of 8904a52

**15 promises were broken, 73 held in what was run, and 4 were not checked.** † marks an open bug whose test was not run here. Such a row is not known to hold.
Two bugs were new, A7 and A8, and aimed cases found both. Neither touches money or comes from a recent fix. The cases of A1 to A5 were left to CI.

The build was a release. Every replica was its own process, on one machine with one to three runnable threads for each core. Nothing ran at 60,000 transfers a second.
The counts are from these runs, 676,535 recorded calls in all:

| `check/run` with | Result |
|---|---|
| `--seconds 40 --seed 5203 --rate 3000 --workers 2` | held |
| `--storm --seconds 120 --seed 5200 --rate 1500 --workers 1 --disasters 0.4` | failed, since the judge did not know that a recovery turns away a logbook's batch. The same record held [once it did](../reviews/changed-tests/README.md). Four recoveries |
| `--storm --seconds 120 --seed 5201 --rate 3000 --workers 2 --retaining 3 --retention-mib 16 --disasters 0.3` | held, with one recovery |
| `--storm --seconds 120 --seed 5202 --rate 3000 --workers 2 --retaining 7 --retention-mib 16 --disasters 0.3` | held, with three recoveries |

Of the audit's 72 cases, 69 ran: 68 held, and one showed its bug (the restored memory).

- The three that make 17,500 blocks by reading (L12, L13, S5) were not run, since they gave no verdict before.
- Eight had `kestrel open` added after their recovery or restore. `old_logbook_hides_payment.py` takes its number from `_bind`, since `Logbook.seq` is withdrawn. The others ran unchanged.
- As before, three of those that hold attack a format that is gone (L1 twice, and S2), and so show little.

The aimed cases were for P39, P42, P63 and P69. Two more walked at random through recoveries, restores and changes of build with one logbook, and restarted or replaced machines while the cluster was closed.
Most ran on three or five replicas, and only those that found a bug are in this repository.

Once, just after two of three disks were emptied under a running replica, `kestrel recover --continue-from` told no replica and asked to be run again. That case ended there.
It did not recur in eight more tries, and its cause is not known.

## The check of fbe429f

**14 promises were broken, and 78 held in what was run.** † marks an open bug whose test was not run here. Such a row is not known to hold.
Two bugs were new, [K5](../bugs/server/K5-wrong-setting-is-called-a-failing-disk.md) and [K6](../bugs/server/K6-statement-with-two-starts.md), and aimed cases found both. Each is a wrong error, and neither touches money.

The build was a release. Every replica was its own process, on one machine with 2 to 24 runnable threads for each core. The counts are from these runs, 717,659 recorded calls in all:

| `check/run` with | Result |
|---|---|
| `--seconds 60 --seed 5303 --rate 3000 --workers 2` | held |
| `--storm --seconds 150 --seed 5300 --rate 1500 --workers 1 --disasters 0.3 --kinds upgrade kill pause power_cut reboot go_back spoil` | held, with two recoveries |
| `--storm --seconds 150 --seed 5301 --rate 3000 --workers 2 --retaining 3 --retention-mib 16 --disasters 0.3` | held, with two recoveries |
| `--storm --seconds 150 --seed 5302 --rate 3000 --workers 2 --retaining 7 --retention-mib 16 --disasters 0.3` | held, with three recoveries |
| `--storm --seconds 150 --seed 5304 --rate 1500 --workers 1 --disasters 0.4` | held, with one recovery |

`kestrel-lab bench` offered 60,000 transfers a second for a minute, with seeds 5360 and 5361. Each time a leader was killed, paused and cut off, and the second time a running replica's disk was wiped.
Both times all 3,600,000 were answered, and none was wrong. The busy machine averaged 59,341 and 56,551 a second, with waits of up to 35 s, so this says nothing of speed.

Of the audit's 72 cases, 71 held, and one showed its bug (the restored memory).

- Eight had `kestrel open` added after their recovery or restore, and `old_logbook_hides_payment.py` takes its number from `_bind`.
- The three that made their blocks by reading (L12, L13, S5) make them with transfers. So changed, each still shows its bug at 34ee6a8, S5's in two runs of three, since it depends on which peer is asked.
- L12's also needs 21,000 blocks. With 17,500 a retention now drops nothing, so earlier passes at that size may have shown nothing. A shorter form is in [`cases/`](../../check/cases/one_refusal_gives_up_history_for_good.py).
- S5's also writes the new checksum, and steps over the file's head. The faulty replica showed the wrong balance until a peer asked for the block, and then mended it.
- As before, three of those that hold attack a format that is gone (L1 twice, and S2), and so show little.

The aimed cases were for wrong settings, activations, salvages, full disks, weights and malformed input, and most of those of the last two checks were repeated. The *walks* take the operator's procedures
in a random order, two of them with clocks that jump ahead. Most ran on three or five replicas. Four things were seen that are not counted as bugs:

- The `kestrel recover` that told no replica at 8904a52 fits [T2's race](../bugs/tests/T2-recover-races-the-leader.md), which gave the same message here. The survivor still led, and its log grew by a block after the command had looked. The repeat succeeded.
- One walk lost history by emptying the survivor straight after a recovery, before either peer had copied it. That is beyond the limits (E1). It held once it waited for the copies.
- A block that passes its checksum and does not decode stops a running replica with 78 when a peer asks for it, as the runbook says of such files.
- With execution slowed to about 3,000 a second, HTTP batches queued for longer than a call waits. Their repeats then used up their member's share, and it got few answers until the flood ended.

## The check of 0d3beb6

**13 promises were broken, and 79 held in what was run. No bug was new.** † marks an open bug whose test was not run here. Such a row is not known to hold.

Every replica was its own process, and all the runs shared eight busy cores. The build was a release, but for the two runs marked *small*, which had [`small-bounds.patch`](../../check/small-bounds.patch) and the test profile.
The counts are from all five runs, 618,025 recorded calls in all:

| `check/run` with | Result |
|---|---|
| `--seconds 60 --seed 5403 --rate 3000 --workers 2` | held |
| `--storm --seconds 120 --seed 5400 --rate 1500 --workers 1 --disasters 0.3 --retaining 3 --retention-mib 16 --kinds upgrade kill pause power_cut reboot go_back spoil` | held, with 2 recoveries |
| `--storm --seconds 120 --seed 5401 --rate 1500 --workers 1 --disasters 0.3 --retaining 7 --retention-mib 12`, *small* | held |
| `--storm --seconds 120 --seed 5402 --rate 1500 --workers 1 --disasters 0.4` | held, with 4 recoveries |
| `--storm --seconds 120 --seed 5404 --rate 1500 --workers 1 --disasters 0.4 --retaining 7 --retention-mib 12 --kinds upgrade kill power_cut reboot go_back spoil failing_disk`, *small* | held, with 3 recoveries |

Of the audit's 72 cases, 71 held, and one showed its bug (the restored memory). They were adapted just as [for fbe429f](#the-check-of-fbe429f), and three of them again show little.
32 of the scripts in [`cases/`](../../check/cases) were run, among them all eight that are expected to fail, and each did as listed. `kestrel-lab bench` was not run.

Most of the last check's aimed cases were repeated, with new seeds where they take one. One was new. It ran three replicas under load and a retention that spares blocks, through 119 random steps:
kills, changes of build, disks that filled, spared files that were damaged or deleted, and backups. Every kept outcome that it asked for, and the balance, was right. Three things were seen that are not counted as bugs:

- Retention takes about ten segments a second. With `retention_mib` at 1, where each block was a segment, a heavy load outran it, and the history shrank only once the load had ended.
- At that setting, and a snapshot every 16 blocks, a replica had 32 spared blocks and 11 segments of history. That is more than the half that [the documents](../../docs/backup.md) speak of.
- After two restores in a row from a partial history, a hand-made cursor at the oldest kept block is `invalid`, since the block before it is [not in the backup](../bugs/backup/X4-cursor-after-restore.md). The error names the index to use.

## The check of c2407c0

**The check found 14 promises broken, all by known bugs. Reviews then found seven more bugs in this commit, which make it 17.** 74 held in what was run, and P86 was not checked.
† marks an open bug whose test was not run here. Such a row is not known to hold.

The check missed those seven, and the column marks them as found later. S10 broke P65, F6 and F8 broke P25, F7 broke P38, F9 broke P5 and P82, and F10 broke P79.
C14 kept a closed logbook locked, which no row covers as it is worded. The nearest is P75. [The journal](../bugs/README.md) has a page for each.

The build was a release. Every replica was its own process, on eight cores of a machine with up to 19 runnable threads for each core. The counts are from these runs, 592,117 recorded calls in all:

| `check/run` with | Result |
|---|---|
| `--storm --seconds 150 --seed 5500 --rate 1500 --workers 1 --disasters 0.4` | held, with 3 recoveries |
| `--storm --seconds 150 --seed 5501 --rate 3000 --workers 2 --retaining 3 --retention-mib 16 --disasters 0.3` | held, with 1 recovery |
| `--storm --seconds 150 --seed 5502 --rate 3000 --workers 2 --retaining 7 --retention-mib 16 --disasters 0.3` | held, with 3 recoveries |
| `--seconds 60 --seed 5503 --rate 3000 --workers 2` | held |
| `--storm --seconds 150 --seed 5504 --rate 1500 --workers 1 --disasters 0.3 --retaining 3 --retention-mib 12 --kinds upgrade kill pause power_cut reboot go_back spoil` | held, with 3 recoveries |

Of the audit's 72 cases, 71 held, and one showed its bug (the restored memory). They were adapted [as for fbe429f](#the-check-of-fbe429f), and three of them again show little.
All 77 scripts in [`cases/`](../../check/cases) did as listed. `kestrel-lab bench` was not run. These aimed cases were new, and all held. They are not in this repository.

- **Walks by age.** Eight walks ran on three, five and seven replicas under `retention_days = 1`. They had 717 changes of leader, restarts with a bare majority, a minority of wrong clocks, wipes, restores and recoveries.
  No payment under a day old was lost. Such walks find a bug like Q11 only sometimes: on 0d3beb6, which has it, one of four did.
- **Small disks.** Real file systems ran out of bytes 13 times and of inodes 12 times, and 7,620,608 payments gave the right balance. No real quota was tried.
  A lower retention makes more files, so once it did not end a lack of inodes.
- **The minimal client** had each of 248,861 requests answered once, and rightly, through 22 faults.
- **New addresses.** Replicas were moved 18 times and replaced 21 times under load.
- **Exits, receipts and locks.** There were 10 SIGTERMs, 126 altered receipts, a second start and two readable secrets.

## The check of 041183e4

This check followed every fix but [F11's](#after-the-fix-of-f11). **18 promises are broken, all by [known issues](../../docs/known-issues.md). 72 held in what was run, and 2 were not checked. It found no new bug in Kestrel, and one gap in the judge.**
It missed F11, which the simulator found in this commit, and which broke P25. † is as above. P12, P58, P61, P74 and P82 count as broken here because a known issue contradicts their words. Most earlier columns only note those issues as open.

The build was a release. Every replica was its own process, on twelve cores of a machine with up to eight runnable threads for each core. The counts are from these runs, 831,327 recorded calls in all:

| `check/run` with | Result |
|---|---|
| `--storm --seconds 150 --seed 5600 --rate 1500 --workers 1 --disasters 0.4` | **failed**, on 21 errors that were true. Every other rule held, with 4 recoveries |
| `--storm --seconds 150 --seed 5601 --rate 3000 --workers 2 --retaining 3 --retention-mib 16 --disasters 0.3` | held, with 2 recoveries |
| `--storm --seconds 150 --seed 5602 --rate 3000 --workers 2 --retaining 7 --retention-mib 16 --disasters 0.3` | held, with 3 recoveries |
| `--seconds 60 --seed 5603 --rate 3000 --workers 2` | held |
| `--storm --seconds 150 --seed 5604 --rate 1500 --workers 1 --disasters 0.3 --retaining 3 --retention-mib 12 --kinds upgrade kill pause power_cut reboot go_back spoil` | held, with 2 recoveries |
| `--storm --seconds 50 --seed 5605 --rate 1000 --workers 1 --kinds upgrade kill` | held. It was added because no other run had activated new rules |

**The judge did not know of void tokens.** With seed 5600 a recovery kept height 1,221, and clients went on reading at heights 1,281 to 1,283. They were told that no replica has reached that height, and the judge rejected that error.
But [the runbook](../../docs/runbooks.md#a-majority-of-disks-is-lost) says that such tokens are void. The record shows that each of these heights was reached before the recovery, and was above all that anybody had been told since when the call began.
The seed was not run again. The judge [has since been corrected](../bugs/tests/T18-judge-rejects-a-void-token.md), and the same record then held.

`kestrel-lab bench` offered 60,000 transfers a second for 40 s, with seed 5670. A leader was killed and started again, one was paused, one was cut off, and a running replica's disk was wiped. All 2,400,000 were answered, and none was wrong.

Of the audit's 72 cases, 71 held, and one showed its bug (the restored memory). The new formats of F10 needed no further adaptation, and three cases again show little.
Of the scripts in [`cases/`](../../check/cases), only the 13 for E6, F9, F10, L4, Q6 and Q10 were run, and they held. So did C14's seven tests.

The aimed cases of c2407c0 were all repeated with new seeds, and held: eight walks by age with 740 changes of leader, 8,660,992 payments on disks that filled 32 times, 244,123 requests of the minimal client,
and 62 changes of address. These were new, and held too:

- **Salvage.** Three times, four of seven disks were lost, and the only one with the newest payments lost its snapshots, or had a hole in its history and no log or no snapshots. `kestrel salvage` was killed in 21 runs.
  With no hole, every payment was kept. With one, the command gave up the later blocks only when told to, and kept them in files. One more run was stopped because its script never got as far as the damage, and the script was mended.
- **Access (Q10).** A member's key was revoked and the member suspended 33 times, while replicas were killed, paused and wiped. None of 3,001 calls with a revoked key settled, nor did any call during a suspension. No good key was called bad.
- **Forged backups (F10).** 1,500 single bits of a backup's blocks were changed, each under a sound checksum, and the audit refused every one. On a build from before the fix, 83 such changes passed.
  A data directory and a backup of c2407c0 were refused by name, and that build still served from the directory afterwards.
- **Certificates (S10).** After a restore without the flag, a key paid only with its member's new certificate.
- **Most clocks wrong (L4, Q6).** Four to seven clocks stepped five times by up to three days and were set right, while all replicas kept running. No payment under a day old that was looked up had gone.

## After the fix of F11

[That fix](../bugs/retention/F11-gap-on-offer.md) changes only which history a replica offers its peers. A shorter check of fb52435d was aimed at that, and has no column. It found nothing new.

- Two storms held, with 177,437 recorded calls: `--storm --seconds 100 --rate 3000 --workers 2 --retention-mib 12`, with `--seed 5700 --retaining 3` and with `--seed 5701 --retaining 7`.
- Three walks by age held, with 155 changes of leader. In two of them, one replica kept less than the others.
- The 11 scripts in [`cases/`](../../check/cases) for L9, Y6, Q6, F9, K5, K6, A7, A8, Y5 and M5 did as listed. Only Y6's showed its bug.

Both checks missed [H14](../bugs/consensus/H14-probe-below-what-matched.md), a stall that the simulator found afterwards. No column is of a commit with that fix.

## Durability

| | The promise | Source | Excepted | At 34ee6a8 | At f359d67 | At 47b0503 | At de2f076 | At 8904a52 | At fbe429f | At 0d3beb6 | At c2407c0 | At 041183e4 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P1 | A request is answered only after four of seven replicas have synced its block and the header that executing it gave, and have signed that header. | brief, Promises; guarantees, promise 1 |  | held: 275,694 certificates, and P3 | held: 71,349 certificates | held: 165,205 certificates | held: 108,945 certificates | held: 96,174 certificates | held: 111,854 certificates | held: 75,380 certificates | held: 62,516 certificates | held: 101,134 certificates |
| P2 | The effect, outcome and receipt of an answered request survive the crash of any number of replicas. | brief, Promises; guarantees, promise 1 |  | held: 7,862,957 answers found in the log | held: 2,182,069 answers | held: 4,190,897 answers | held: 2,486,614 answers | held: 1,804,397 answers | held: 2,661,177 answers | held: 1,535,311 answers | held: 2,132,934 answers | held: 2,241,046 answers |
| P3 | They survive a power loss that drops or tears unsynced writes, on any number of replicas, all seven at once too. | guarantees, The faults that they hold under |  | held: the same answers, over 298 power cuts of one to seven replicas. Only files' contents were lost, not their names | held: as P2, under the storms' power cuts, and L1's cases | held: as P2, under the storms' power cuts | held: as P2, under the storms' power cuts, and L1's cases | held: as P2, under the storms' power cuts, and L1's cases | held: as P2, under the storms' power cuts, and L1's cases | held: as P2, under the storms' power cuts, and L1's cases | held: as P2, under the storms' power cuts, and L1's cases | held: as P2, under the storms' power cuts, and L1's cases |
| P4 | They survive three disks going back (emptied, an old copy, left behind on another host, synced data damaged or missing) between two moments at which the cluster is healthy. | guarantees, promise 1 and The faults that they hold under | E1, E2 | held: the same answers, over 611 disks sent back in storms | **BROKEN**: a machine restored with its memory (E2). Held otherwise, as P2 | **BROKEN**: a machine restored with its memory (E2). Held otherwise, as P2 | **BROKEN**: a machine restored with its memory (E2). Held otherwise, as P2 | **BROKEN**: a machine restored with its memory (E2). Held otherwise, as P2 | **BROKEN**: a machine restored with its memory (E2). Held otherwise, as P2 | **BROKEN**: a machine restored with its memory (E2). Held otherwise, as P2 | **BROKEN**: a machine restored with its memory (E2). Held otherwise, as P2 | **BROKEN**: a machine restored with its memory (E2). Held otherwise, as P2 |
| P5 | Data that was confirmed as saved, or that cannot be replaced, is never lost, and no command or start destroys a last copy. | the user; operating, A damaged file; architecture, Coming back | E1, E3, E4 | **BROKEN**: `a_strangers_floor_deletes_history.py`. Held otherwise, as P2 | **BROKEN**: the scrub gives up blocks for a passing read error (L8); two starts with wrong clocks (L4); P4 | **BROKEN**: as P4. Held otherwise: as P2, and about 1,000 failed calls or kills on a last copy. L4 † and W13 † are open | **BROKEN**: as P4. Held otherwise: as P2, L3's and L4's cases, and four random walks of the operator's procedures | **BROKEN**: as P4. Held otherwise: as P2, and L3's and L4's cases | **BROKEN**: as P4. Held otherwise: as P2, the cases of L3, L4, L12 and L13, and the walks | **BROKEN**: as P4. Held otherwise: as P2, the cases of L3, L4, L12, L13 and Q6, and the walks | **BROKEN**: as P4, and F9, which was found later. Held otherwise: as P2, the cases of L3, L4, L12, L13 and Q6, and the walks by age | **BROKEN**: as P4. Held otherwise: as P2, the cases of L3, L4, L12, L13 and Q6, and the walks by age |
| P6 | A replica keeps every final block that it has signed until retention takes it, even when it skips ahead by a snapshot. | guarantees, promise 1 |  | **BROKEN**: `a_strangers_floor_deletes_history.py`. Held otherwise: 8,494 pages of all replicas' logs | **BROKEN**: L8, as P5. L3's cases hold | held: as P9, and L3's and L8's cases | held: as P9, and L3's and L8's cases | held: as P9, and L3's and L8's cases | held: as P9, and L3's and L8's cases | held: as P9, and L3's and L8's cases | held: as P9, and L3's and L8's cases | held: as P9, and L3's and L8's cases |
| P7 | Files of another cluster, replica or timeline that are copied into a replica's directory stop it with 78, and replace nothing. | guarantees, promise 1; operating, Files of another cluster or replica | E3 | **BROKEN**: `a_strangers_floor_deletes_history.py`. Other foreign files were not checked | **BROKEN**: L11's open part †. L3's and L11's cases hold, as do 15 foreign files | held: L3's and L11's cases. L11 † is open | held: L3's and L11's cases | held: L3's and L11's cases | held: L3's and L11's cases | held: L3's and L11's cases | held: L3's and L11's cases | held: L3's and L11's cases |
| P8 | At the first write or sync that fails a replica exits with 74, has acknowledged nothing that rests on it, and loses nothing once it is mended. | guarantees, The faults that they hold under; operating, A full or failing disk |  | held: 76 exits with 74 | held: L2's and H9's cases, a full disk, and the storms | held: L2's and H9's cases, the storms, and as P5 | held: L2's and H9's cases, and the storms | held: L2's and H9's cases, and the storms | held: L2's and H9's cases, and the storms | held: L2's and H9's cases, the storms, and the runs with spared blocks | held: L2's and H9's cases, the storms, and 54 exits with 74 on real file systems | held: L2's and H9's cases, the storms, and 57 exits with 74 on real file systems |

## One order, one state

| | The promise | Source | Excepted | At 34ee6a8 | At f359d67 | At 47b0503 | At de2f076 | At 8904a52 | At fbe429f | At 0d3beb6 | At c2407c0 | At 041183e4 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P9 | Every replica applies final requests in one identical order. | brief, Promises; guarantees, promise 2 | E5 | held: 8,494 pages | held: 1,279 pages | held: 2,884 pages | held: 1,420 pages | held: 1,091 pages | held: 1,758 pages | held: 1,044 pages | held: 1,506 pages | held: 1,560 pages |
| P10 | Every replica reports the same header, state digest included, at each final height, whatever its number of execution threads. | brief, Promises; guarantees, promise 2; operating, Settings | E5 | held: 2,730,383 headers | held: 574,142 headers | held: 1,488,780 headers | held: 1,582,653 headers | held: 969,622 headers | held: 966,492 headers | held: 856,321 headers | held: 454,640 headers | held: 619,927 headers |
| P11 | After a change of leader, speculative blocks that were dropped or reordered are undone exactly, while new blocks keep arriving. | brief, Failures that bite at scale |  | held: as P10 and P15. Speed was not measured | held: as P10 and P15 | held: as P10 and P15 | held: as P10 and P15 | held: as P10 and P15 | held: as P10 and P15 | held: as P10 and P15 | held: as P10 and P15 | held: as P10 and P15 |
| P12 | A replica that computes another header than the certified one stops with 65, says so, and does not start again while it would compute the same. | guarantees, promise 2; operating, A replica that diverged |  | not checked: no public way makes a replica diverge | **BROKEN**: W11. A replica that diverges while it runs does stop | held: W11's case. W11 † is open | held: W11's case. W11 † is open | held: W11's case. W11 † is open | held: W11's case. W11 † is open | held: W11's case. W11 † is open | held: W11's case. W11 † is open | **BROKEN**: W11 †. Held otherwise: W11's case |
| P13 | The requests of one batch are executed in order and in one block, and a batch sent after another was answered comes after it. | guarantees, The promises; ledger.proto, `Batch` |  | held: 333,425 batches, 6,863,654 requests | **BROKEN**: W12. Held otherwise: 92,397 batches | held: 200,972 batches, and W12's case | held: 108,852 batches, and W12's case | held: 81,905 batches, and W12's case | held: 120,993 batches, and W12's case | held: 75,880 batches, and W12's case | held: 92,656 batches, and W12's case | held: 113,110 batches, and W12's case |
| P14 | The ledger's time never goes back, and three wrong clocks cannot carry it more than 250 ms ahead of the true time. | guarantees, promise 2 | E6 | held: 122,762 blocks, over 174 steps of clocks by up to 300 days | held: 37,611 blocks | held: 96,137 blocks | held: 60,880 blocks | held: 56,910 blocks | held: 64,380 blocks | held: 38,270 blocks | held: 36,022 blocks. L4 † is open | held: 64,306 blocks. L4 † is open |

## Reads

| | The promise | Source | Excepted | At 34ee6a8 | At f359d67 | At 47b0503 | At de2f076 | At 8904a52 | At fbe429f | At 0d3beb6 | At c2407c0 | At 041183e4 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P15 | No answer, read, statement, feed or receipt rests on a block that is not final. | brief, Promises; guarantees, promise 3 |  | held: 323,852 reads, and P2 | held: 72,539 reads, and P2 | held: 155,357 reads, and P2 | held: 87,225 reads, and P2 | held: 66,546 reads, and P2 | held: 96,461 reads, and P2 | held: 58,635 reads, and P2 | held: 70,104 reads, and P2 | held: 87,523 reads, and P2 |
| P16 | A read without a token includes all that was acknowledged to anyone before it began. | guarantees, promise 3 |  | held: 104,316 | held: 23,491, and L6's case | held: 49,079, and L6's case | held: 28,334, and L6's case | held: 22,555, and L6's case | held: 34,508, and L6's case | held: 19,158, and L6's case | held: 26,725, and L6's case | held: 30,922, and L6's case |
| P17 | A read with a token includes at least that height, at any replica. | guarantees, promise 3; ledger.proto, `GetAccountRequest` |  | held: 380,312 | held: 89,742 | held: 208,420 | held: 130,333 | held: 112,242 | held: 137,080 | held: 92,024 | held: 83,718 | held: 124,846 |
| P18 | A read through a shipped client includes all of that client's acknowledged transfers. | brief, Promises; integrating, From Python |  | held for Python: 17,579. Rust was not checked | held: 5,605 for Python, W5's and W6's cases, and the command line at a lagging replica | held: 15,535 for Python, and W5's and W6's cases. Rust only through the command line | held: 8,335 for Python, and W5's and W6's cases. Rust only through the command line. J3 is open | held: 7,273 for Python, and W5's and W6's cases. Rust only through the command line | held: 9,753 for Python, and W5's and W6's cases. Rust only through the command line | held: 5,654 for Python, and W5's and W6's cases. Rust only through the command line | held: 4,510 for Python, and W5's and W6's cases. Rust only through the command line | held: 7,941 for Python, and W5's and W6's cases. Rust only through the command line |
| P19 | `GetRequest` and `GetClient` tell exactly which numbers are used at the height that they name, and for what. | ledger.proto |  | held: 69,458 | held: 8,641 numbers, 4,476 clients | held: 21,519 numbers, 9,505 clients | held: 10,036 numbers, 6,825 clients. See P80 for the timeline's name | held: 8,943 numbers, 5,384 clients | held: 14,559 numbers, 8,045 clients | held: 8,357 numbers, 4,472 clients | held: 11,424 numbers, 5,748 clients | held: 12,710 numbers, 7,193 clients |
| P20 | A statement holds exactly the account's changes in the span asked for, and its opening balance and entries add up to its closing balance, which opens the next page. | ledger.proto, `GetStatementResponse` |  | held: 39,201 pages | held: 7,502 pages, and W1's and W2's cases. With a retention and one replica down, a statement with no start fails (L9's fix) | held: 14,149 pages, and W1's and W2's cases | held: 8,288 pages, W1's and W2's cases, and thousands of spans by height and time, across restores and a hole | held: 6,420 pages, and W1's and W2's cases | held: 9,605 pages, and W1's and W2's cases | held: 5,060 pages, and W1's and W2's cases | held: 7,511 pages, and W1's and W2's cases | held: 8,830 pages, and W1's and W2's cases |
| P21 | A feed holds what the member sent and was paid, in the log's order, and resumes from its cursor on any replica with no gap and no repeat. | integrating, From Python; ledger.proto, `Feed` |  | held: 49,431 pages | held: 11,007 pages, and W7's case of a feed. `kestrel feed` with no cursor says `too old` once retention has dropped a block | held: 19,538 pages, and W6's and W7's cases. X4 † and N3 † are open | held: 9,721 pages, W6's and W7's cases, and across restores and a hole. X4 † is open | held: 7,416 pages, and W6's and W7's cases | held: 8,511 pages, and W6's and W7's cases | held: 6,432 pages, and W6's and W7's cases | held: 6,125 pages, and W6's and W7's cases | held: 7,803 pages, and W6's and W7's cases |
| P22 | HTTP and gRPC mean the same. | integrating, From curl |  | held for single transfers and balances, which are judged alike | held for single transfers and balances | held for single transfers and balances | held for single transfers and balances | held for single transfers and balances | held for single transfers and balances | held for single transfers and balances | held for single transfers and balances | held for single transfers and balances |

## Numbers and retries

| | The promise | Source | Excepted | At 34ee6a8 | At f359d67 | At 47b0503 | At de2f076 | At 8904a52 | At fbe429f | At 0d3beb6 | At c2407c0 | At 041183e4 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P23 | Each member, client and sequence number is applied at most once, for ever, across retries and failover, past retention too. | brief, Promises; guarantees, promise 4 | E7 | held: 8,438,494 repeats in the log | held: 992,179 repeats | held: 2,313,575 repeats | held: 739,903 repeats | held: 494,074 repeats | held: 1,158,655 repeats | held: 519,444 repeats | held: 1,252,685 repeats | held: 902,573 repeats |
| P24 | A retry is told the first attempt's outcome and place, and another operation under the same number is told `conflict`; a refusal uses up its number too. | guarantees, promise 4; rules |  | held: 7,862,957 answers, 26,533 conflicts, where all replicas keep the same. See P25 | **BROKEN**: `kestrel hold confirm`, as P73; a refusal that `recover` forgets (E7). Held otherwise: 2,182,069 answers | **BROKEN**: a refusal that `recover` forgets (E7). Held otherwise: 4,190,897 answers. W8 † is open | **BROKEN**: a refusal that `recover` forgets (E7) †. Held otherwise: 2,486,614 answers, and W8's case | **BROKEN**: a refusal that `recover` forgets (E7) †. Held otherwise: 1,804,397 answers, and W8's case | **BROKEN**: a refusal that `recover` forgets (E7). Held otherwise: 2,661,177 answers, and W8's case | **BROKEN**: a refusal that `recover` forgets (E7). Held otherwise: 1,535,311 answers, and W8's case | **BROKEN**: a refusal that `recover` forgets (E7). Held otherwise: 2,132,934 answers, and W8's case | **BROKEN**: a refusal that `recover` forgets (E7) †. Held otherwise: 2,241,046 answers, and W8's case |
| P25 | `too old` is said only of history that retention has taken, and not while another replica that serves keeps it; otherwise a replica that lacks history says `history missing`. | guarantees, promise 4; backup, Replicas that keep different amounts | E8 | **BROKEN** in its unweakened form (E8): `too_old_while_those_that_keep_it_are_down.py`. Held otherwise: 13,260 | held: L9's cases, and 2,556 in a storm | **BROKEN**: Y6: no replica keeps the block, and none says `too old`. Held otherwise: 14,593, and L9's cases | **BROKEN**: Y6 †. Held otherwise: 9,754, and L9's cases | **BROKEN**: Y6 †, now only for a statement or a feed across the gap. Held otherwise: 701, and L9's cases | **BROKEN**: K6, and Y6. Held otherwise: 4,698, and L9's cases | **BROKEN**: Y6. Held otherwise: 6,268, and the cases of L9, K6 and Q6 | **BROKEN**: Y6, and F6 and F8, which were found later. Held otherwise: 5,687, the cases of L9, K6 and Q6, and the walks by age | **BROKEN**: Y6 †, and F11, which was found later. Held otherwise: 3,860, the cases of L9 and Q6, and the walks by age |
| P26 | A batch that is turned away recorded nothing in that attempt, and the log holds only what a client sent. | ledger.proto, `BatchReply`; integrating, From curl |  | held: 15,396,817 entries | held: 2,889,665 entries | held: 6,016,155 entries | held: 2,903,274 entries | held: 2,068,835 entries | held: 3,480,124 entries | held: 1,872,027 entries | held: 3,138,133 entries, and Y8's and Y9's cases | held: 2,834,044 entries |
| P27 | Nothing of a retired client settles after the retirement's place in the log, and it is still told what it had settled. | guarantees, A member's limits are its own; limits |  | held: 59,753 entries | held: 9,177 entries | held: 26,245 entries | held: 9,954 entries | held: 8,532 entries | held: 14,309 entries | held: 8,085 entries | held: 12,253 entries | held: 12,899 entries |
| P28 | `retired` is said of a request only if it was never applied under that number and never will be. | operation.proto, `VERDICT_RETIRED`; limits | E7 | held: 37,474, and 45 retries after a restore, a rebuild or a recovery | held: 5,461 | held: 14,993 | held: 5,459, and after restores of a recent backup and of one with a hole | held: 5,346 | held: 9,574 | held: 4,509 | held: 7,454 | held: 8,635 |

## Nothing is lost silently, and faults cost only time

| | The promise | Source | Excepted | At 34ee6a8 | At f359d67 | At 47b0503 | At de2f076 | At 8904a52 | At fbe429f | At 0d3beb6 | At c2407c0 | At 041183e4 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P29 | Every request gets a final answer, a retryable error, or a connection that fails or times out; any other error is true. | brief, Promises; guarantees, promise 5; problem.proto |  | held: 1,302,021 errors | held: 313,120 errors, and H6's and W9's cases | held: 715,801 errors, and H6's and W9's cases | held: 521,936 errors, and H6's and W9's cases | held: 435,271 errors, and H6's and W9's cases | held: 388,556 errors, and H6's and W9's cases | held: 406,429 errors, and H6's and W9's cases | held: 371,250 errors, and H6's and W9's cases | held: 523,738 errors, and H6's and W9's cases. The judge rejected 21 that were true |
| P30 | Without a connected majority of trusted replicas nothing new is acknowledged, and what is sent again afterwards is decided once. | brief, Promises; README, promise 5 |  | held: 16 stalls | **BROKEN**: H7: what is sent again is not decided. Held otherwise: 3 stalls | **BROKEN**: H7, after faults on a lossy network. Held otherwise: 5 stalls | held: 5 stalls, and H7's cases | held: 3 stalls, and H7's cases | held: 3 stalls, and H7's cases | held: 3 stalls, and H7's cases | held: 3 stalls, and H7's cases | held: 3 stalls, and H7's cases |
| P31 | Each batch on a `Submit` stream gets exactly one reply, unless the stream is cancelled or fails. | ledger.proto, `Submit` |  | held: among 401,017 batches | held: 98,200 batches | held: 216,559 batches | held: 115,159 batches | held: 86,143 batches | held: 128,378 batches | held: 80,352 batches | held: 99,485 batches | held: 120,637 batches |
| P32 | Under overload the excess is refused with a time to retry, and a batch that was sent within its credit is never refused for load by a gateway that serves. | brief, Promises; guarantees, promise 5; ledger.proto, `credit` |  | held: 19,965 refusals, and 10,498 calls of a modest member | held: 3,652 refusals, 2,175 calls of a modest member | held: 4,701 refusals, 6,943 calls of a modest member | held: 2,537 refusals, 4,681 calls of a modest member | held: 2,594 refusals, 3,593 calls of a modest member | held: 2,758 refusals, 3,185 calls of a modest member | held: 1,487 refusals, 3,781 calls of a modest member | held: 1,420 refusals, 2,188 calls of a modest member | held: 3,562 refusals, 4,057 calls of a modest member |
| P33 | Under overload members that use less than their share go first, and the others share by their weights. | guarantees, What stalls, and why |  | held in 2 of 4 runs. In the other 2 the check gave up after 120 s, on a machine with 4 to 10 runnable threads for each core; all settled once the load ended. Weights were not checked | held: one flood, and weights of 3 and 1 | held for one run's floods. Weights were not checked | held for one run's floods. Weights were not checked | held for one flood. Weights were not checked | held: one flood, and weights of 3 and 1, whose shares of the log were 3.0 to 1. Repeats count towards a share | held: one flood, and weights of 3 and 1, whose shares of the log were 3.0 to 1 | held: one flood. Weights were not checked | held: one flood. Weights were not checked |
| P34 | What a replica holds in memory stays bounded, however far ordering outruns execution. | brief, Failures that bite at scale; guarantees, promise 5 | E11 | not checked: a measurement | held for S1's cases. Ordering that outruns execution was not measured | held: 342 MiB at most under four times what execution could take; level at about 300 MiB on one slow replica; no growth behind a hung disk; S1's cases | held for S1's cases. Ordering that outruns execution was not measured | held for S1's cases. Ordering that outruns execution was not measured | held: S1's cases, and at most 114 MiB under floods of a slowed executor | held: S1's cases, and at most 62 MiB under a flood of a slowed executor | held: S1's cases | held: S1's cases |
| P35 | Killing, pausing, cutting off or restarting replicas, and any loss, delay, repetition or reordering of messages, may cost time but never a right answer. | the user; README, promise 6; guarantees, The faults that they hold under | E1 | **BROKEN** where retentions differ: `too_old_while_those_that_keep_it_are_down.py`. Held otherwise, over 1,456 kills, 2,199 pauses and 1,089 cuts | **BROKEN**: H1, as P36. No wrong answer was seen | **BROKEN**: Y6, H4 and H7, which cost more than time. No wrong answer was seen | **BROKEN**: Y6 † and H1 †, which cost more than time. No wrong answer was seen | **BROKEN**: Y6 † and H1 †, which cost more than time. No wrong answer was seen | **BROKEN**: Y6 and H1 †, which cost more than time. No wrong answer was seen | **BROKEN**: Y6 and H1 †, which cost more than time. No wrong answer was seen | **BROKEN**: Y6 and H1 †, which cost more than time. No wrong answer was seen | **BROKEN**: Y6 † and H1 †, which cost more than time. No wrong answer was seen |
| P36 | Any four trusted replicas that can reach each other settle transfers, whatever the other three do. | brief; operating, first paragraph; guarantees, What stalls, and why | E9 | held: 59 storms after which only four were mended, among 402 checks | **BROKEN**: H4; H7; H1, if members use only three gateways. Held otherwise: 60 checks | **BROKEN**: H4, H7 and Y3. Held otherwise: 137 checks | **BROKEN**: H1 †. Held otherwise: 86 checks, the audit's cases, and eight aimed ones with thin links or paused replicas under a flood | **BROKEN**: H1 †. Held otherwise: 66 checks, the audit's cases, and two aimed ones with thin links under a flood | **BROKEN**: H1 †. Held otherwise: 82 checks, and the audit's cases | **BROKEN**: H1 †. Held otherwise: 76 checks, and the audit's cases | **BROKEN**: H1 †. Held otherwise: 75 checks, and the audit's cases | **BROKEN**: H1 †. Held otherwise: 93 checks, and the audit's cases |
| P37 | A slow or stuck disk, or slow execution, on any replicas costs only time. | guarantees, The faults that they hold under |  | held: 108 slow or stuck spells | held: slow and stuck disks in storms | held: slow and stuck disks in storms, and W15's case | held: slow and stuck disks in storms, and W15's case | held: slow and stuck disks in storms, and W15's case | held: slow and stuck disks in storms, and W15's case | held: slow and stuck disks in storms, and W15's case | held: slow and stuck disks in storms, and W15's case | held: slow and stuck disks in storms, and W15's case |
| P38 | Once faults within the limits end, all seven come to serve with their whole history by themselves, and no replica exits unasked. | guarantees, The faults that they hold under; operating, Coming back and A damaged file |  | held: 125 times in storms | **BROKEN**: H7, as P36. Held otherwise, and in H3's, H10's and H12's cases | **BROKEN**: Y6, Y7 and H7. Held otherwise, and for 344 kinds of damage to a replica that had seen no recovery | **BROKEN**: Y6 †, Y7 † and V4 †. Held otherwise: the storms, and as P5 | **BROKEN**: Y6 †, Y7 † and V4 †. Held otherwise: the storms, and two random walks of the operator's procedures | **BROKEN**: Y6, Y7 and V4 †. Held otherwise: the storms, and the walks | **BROKEN**: Y6, Y7 and V4 †. Held otherwise: the storms, and the walks | **BROKEN**: Y6, Y7, V4 †, and F7, which was found later. Held otherwise: the storms, and the walks | **BROKEN**: Y6 †, Y7 † and V4 †. Held otherwise: the storms, and the walks |
| P39 | A replica that is far behind catches up from a snapshot, and that transfer survives the death of its sources and resumes after a crash. | brief, Failures that bite at scale; guarantees, What stalls, and why |  | held: over 30 snapshots were installed under faults, and 248 with small bounds. What is fetched again was not checked | held for snapshots fetched without a fault. Resuming was not checked | held: a snapshot of 59 MiB took 69 MiB of traffic, 74 with two kills of the fetcher, and 77 with three of its sources | not checked apart from the runs' rebuilds. Resuming was not checked | held: catching up took 15.7 MiB of traffic, and 16.5 with three stops of the fetcher. With three kills of its sources it took 36.5, and ended on a newer snapshot | held: catching up took 18.4 MiB of traffic, and 12.8 with three stops of the fetcher. With three kills of its sources it took 28.0 | held: catching up took 32.4 MiB of traffic, and 16.7 with three stops of the fetcher. With kills of its sources it took 31.0 | held for rebuilds from a snapshot, in the cases of L12, L13 and S5. The death of sources, and resuming, were not checked | held for rebuilds from a snapshot, in the cases of L12, L13 and S5. The death of sources, and resuming, were not checked |
| P40 | A gateway that cannot settle says so or falls silent, so that a client which follows the five required rules gets past failed replicas. | ledger.proto, `Submit`; guarantees, What stalls, and why |  | held as far as the Python client shows; the minimal client was not checked | held for the Python client. The minimal client's failover was not checked | **BROKEN**: Y1. The minimal client got past kills, pauses, a cut, a wiped disk, hung disks and a stall | held for the Python client. The minimal client's failover was not checked. E6 † is open | held for the Python client. The minimal client's failover was not checked | held for the Python client. The minimal client's failover was not checked | held for the Python client, though E6 still delays it behind a proxy. The minimal client's failover was not checked | held for the Python client, though E6 still delays it behind a proxy, and for the minimal client through 22 faults | held for the Python client, with E6's cases, and for the minimal client through 17 faults |
| P41 | Without UDP between the replicas everything still works, and with it lost packets change no result. | operating, Sizing; architecture, The crates |  | held: the first check carries no UDP, and storms carry it, with 146 spells of loss | held: the first check carries no UDP, and storms lose datagrams | held: the first check carries no UDP, and storms lose datagrams | held: the first check carries no UDP, and storms lose datagrams | held: the first check carries no UDP, and storms lose datagrams | held: the first check carries no UDP, and storms lose datagrams | held: the first check carries no UDP, and storms lose datagrams | held: the first check carries no UDP, and storms lose datagrams | held: the first check carries no UDP, and storms lose datagrams |
| P42 | On SIGTERM a replica hands over, answers what it holds, and exits within three seconds. | operating, A rolling restart |  | held: 10 exits timed, the longest 3.06 s | not checked: exits were not timed | **BROKEN**: Y4, without a majority. Otherwise 11 drains under load answered all that they held, within 0.3 s | not checked: exits were not timed | held: 20 exits were timed, under load, in a fetch, in a start and on a hung disk. The longest, without a majority, took 2.73 s | held: 13 exits were timed, under load, in a fetch and in a start. The longest, without a majority, took 2.74 s | held: exits under load, in a fetch, in a start and on a hung disk. The longest, without a majority, took 2.73 s | held: 10 exits under load, and Y4's case | held: 10 exits under load. The longest took 2.7 s |

## Coming back

| | The promise | Source | Excepted | At 34ee6a8 | At f359d67 | At 47b0503 | At de2f076 | At 8904a52 | At fbe429f | At 0d3beb6 | At c2407c0 | At 041183e4 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P43 | A replica that comes back with an old or empty disk catches up before it signs, votes or answers a member. | the user; guarantees, promise 6 | E1, E2 | held: 14,606 calls to suspects, and P4 | **BROKEN**: as P4. Held otherwise: 2,175 calls to suspects, and L6's and L7's cases | **BROKEN**: as P4. Held otherwise: 2,033 calls to suspects, and L6's and L7's cases | **BROKEN**: as P4. Held otherwise: 3,796 calls to suspects, and L6's and L7's cases | **BROKEN**: as P4. Held otherwise: 1,178 calls to suspects, and L6's and L7's cases | **BROKEN**: as P4. Held otherwise: 2,190 calls to suspects, and L6's and L7's cases | **BROKEN**: as P4. Held otherwise: 1,362 calls to suspects, and L6's and L7's cases | **BROKEN**: as P4. Held otherwise: 1,732 calls to suspects, and L6's and L7's cases | **BROKEN**: as P4. Held otherwise: 1,870 calls to suspects, and L6's and L7's cases |
| P44 | Any four processes can restart and serve with the other three down. | guarantees, What stalls, and why |  | held: within P36 | held: within the runs of P36 | held: within the runs of P36 | held: within the runs of P36, and a restart with three paused under a flood | held: within the runs of P36 | held: within the runs of P36 | held: within the runs of P36 | held: within the runs of P36, and the walks' restarts with a bare majority | held: within the runs of P36, and the walks' restarts with a bare majority |
| P45 | After a blackout, starting all seven is enough for the cluster to serve again. | operating, Coming back |  | held: within P38 | held: the runs' blackouts, and S8's case | held: the runs' blackouts, and S8's case | held: the runs' blackouts, and S8's case | held: the runs' blackouts, and S8's case | held: the runs' blackouts, and S8's case | held: the runs' blackouts, and S8's case | held: the runs' blackouts, and S8's case | held: the runs' blackouts, and S8's case |
| P46 | With one machine dead and three rebooted, a vouch for an intact disk ends the stall; a replica that knows its disk to be empty, short or left behind refuses one. | operating, Vouching |  | held: the stall and the refusal for an empty disk, in each first check that got that far, and 98 vouches in storms | held: one stall and vouch. A false vouch still loses a payment (E2) | held: the first check's stall and vouch. A false vouch still loses a payment (E2) | held: the first check's stall and vouch. A false vouch † still loses a payment (E2) | held: the first check's stall and vouch. A false vouch † still loses a payment (E2) | held: the first check's stall and vouch. A false vouch still loses a payment (E2) | held: the first check's stall and vouch. A false vouch still loses a payment (E2) | held: the first check's stall and vouch. A false vouch still loses a payment (E2) | held: the first check's stall and vouch. A false vouch still loses a payment (E2) |
| P47 | A boot marker is believed only in the same boot, on a tmpfs apart from the data, and once three peers know of no later generation, so a disk left behind on another host makes no majority. | operating, The boot marker and Moving a replica | E2 | held: 50 returns to an old host. A marker on the data's own volume was not checked | held for the moves that storms drew. A marker on the data's own volume was not checked | held: the storms' moves; a marker on the data's volume or its tmpfs, also through a link or a bind mount; and one from another boot | held for the moves that storms drew. A marker on the data's own volume was not checked | held for the moves that storms drew. A marker on the data's own volume was not checked | held: the moves that storms drew, and a marker on the data's own volume | held: the moves that storms drew, and a marker on the data's own volume | held: 18 moves, and L6's case. A marker on the data's own volume was not checked | held: L6's case. A marker on the data's own volume was not checked |
| P48 | A cluster comes into being once: with a majority of its disks empty or known to have lost records it refuses to serve, says so, and never starts again from its genesis. | guarantees, A cluster comes into being once; operating, Deploying | E2 | held: 13 refusals with four or more disks lost. A second bootstrap was not checked | held: four lost disks in storms, L7's cases, and a second bootstrap | held: four lost disks in storms, and L7's cases. A second bootstrap was not checked | held: four lost disks in storms, L7's cases, and a second bootstrap | held: four lost disks in storms, and L7's cases. A second bootstrap was not checked | held: four lost disks in storms, L7's cases, and a second bootstrap | held: four lost disks in storms, L7's cases, and a second bootstrap | held: four lost disks in storms, and L7's cases. A second bootstrap was not checked | held: four lost disks in storms, and L7's cases. A second bootstrap was not checked |
| P49 | `kestrel status` says healthy only when all seven are trusted, in touch with each other and have their whole history. | guarantees, The faults that they hold under |  | not checked: the check reads `/readyz` and the metrics | held: L8's and W15's cases, a cut link and a pause | held: L8's and W15's cases. See P92 | held: L8's and W15's cases | held: L8's and W15's cases | held: L8's and W15's cases | held: L8's and W15's cases | held: L8's and W15's cases | held: L8's and W15's cases |

## The ledger's rules

| | The promise | Source | Excepted | At 34ee6a8 | At f359d67 | At 47b0503 | At de2f076 | At 8904a52 | At fbe429f | At 0d3beb6 | At c2407c0 | At 041183e4 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P50 | Each request takes effect whole or not at all, with the outcome and the first reason that the rules give; a link settles all or none. | rules | E5 | held: 6,863,654 requests | held: 1,881,140 requests, and W14's case. A blank currency in a genesis means euros | held: 3,658,239 requests, 3,600,000 more at peak, and W14's case | held: 2,145,422 requests, 3,600,000 more at peak, and W14's case | held: 1,559,984 requests, and W14's case | held: 2,298,721 requests, 7,200,000 more at peak, and W14's case | held: 1,338,968 requests, and W14's case. The peak load was not checked | held: 1,866,250 requests, and W14's case. The peak load was not checked | held: 1,907,058 requests, W14's case, and 2,400,000 at the peak load |
| P51 | Only genesis and issues create money, nothing destroys it, and no account passes its overdraft nor a member its cap. | rules, Transfers and The operator |  | held: 28,588 balances, and P50 | held: 5,278 balances, and P50 | held: 11,067 balances, and P50 | held: 5,831 balances, and P50 | held: 4,844 balances, and P50 | held: 6,510 balances, and P50 | held: 5,145 balances, and P50 | held: 6,713 balances, and P50 | held: 7,420 balances, and P50 |
| P52 | A hold never expires early in true time, across elections, restarts and blackouts, with three replicas down and three wrong clocks among the rest. | guarantees, A hold never expires early | E6 | held: 272,579 holds | **BROKEN**: L4's fix: after all clocks were set right, a hold of 25 s lasted 5.4 s. Held otherwise: 76,682 | held: 160,562 holds | held: 66,736 holds | held: 74,898 holds | held: 73,944 holds | held: 67,366 holds | held: 68,135 holds. L4 † is open | held: 106,666 holds. L4 † is open |
| P53 | The first block that is ordered 0.65 s and two round trips after a hold's lifetime finds it expired, and no expired hold is ever confirmed. | guarantees, A hold never expires early; rules, Holds | E6 | held: 225,269 holds, with right clocks. None was seen over 0.33 s late | **BROKEN**: L4, if a majority starts with clocks that are ahead (E6). Held otherwise: 60,922 | **BROKEN**: L4, if a majority starts with clocks that are ahead (E6). Held otherwise: 131,625 | held: 49,123 holds. L4 † is open | held: 57,638 holds. L4 † is open | held: 73,944 holds. L4 † is open | held: 48,975 holds. L4 † is open | held: 52,775 holds | held: 91,467 holds |
| P54 | A block releases at most 256 of a member's expired holds; that member waits, and no other does. | rules, Holds |  | held: 4,434 | held: 2,322 | held: 4,172 | held: 1,695 | held: 1,423 | held: 555 | held: 704 | held: 774 | held: 3,650 |
| P55 | A member's ranges and holds stop at its own limits, with `over bound` or `too_many_holds`, and a number next to a used one is never stopped. | limits; rules, Sequence numbers |  | held: 19,670 entries over bound, and P50 | held: 3,291 entries | held: 10,123 entries | **BROKEN** as it is worded, by W12's fix: a number next to a used one waits behind one that is over bound. Held otherwise: 3,903 entries | **BROKEN** as it is worded, as at de2f076, which was not tried again. Held otherwise: 3,548 entries | **BROKEN** as it is worded: A6. Held otherwise: 5,911 entries | **BROKEN** as it is worded: A6. Held otherwise: 3,367 entries | **BROKEN** as it is worded: A6 †. Held otherwise: 4,419 entries | **BROKEN** as it is worded: A6 †. Held otherwise: 5,665 entries |
| P56 | Nothing of a suspended member settles after the suspension's place in the log, and it can still read and be paid. | guarantees, A member's limits are its own; limits |  | held: 5,128 entries | held: 556 entries | held: 1,505 entries | held: 783 entries | held: 192 entries | held: 673 entries | held: 507 entries | held: 1,058 entries | held: 751 entries, and 33 suspensions under faults |
| P57 | No member can use up another's ranges, holds or rates, and its rates hold for all gateways together. | guarantees, A member's limits are its own; limits, How the rates are kept | E10 | not checked: no member reached a rate | held: L5's case, and rates at seven gateways and across a restart | held: L5's case. Rates across gateways were not checked | held: L5's case, and a rate at three gateways, which let in 140 of the 140 that it allowed | held: L5's case. Rates across gateways were not checked | held: L5's case, and a rate at three gateways, which let in 140 of the 140 that it allowed | held: L5's and G4's cases, and a rate at three gateways, which let in 142 where it allowed 140. That is one batch, which the limit permits | held: L5's and G4's cases. A rate across gateways was not checked | held: L5's case. A rate across gateways was not checked |

## Access and privacy

| | The promise | Source | Excepted | At 34ee6a8 | At f359d67 | At 47b0503 | At de2f076 | At 8904a52 | At fbe429f | At 0d3beb6 | At c2407c0 | At 041183e4 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P58 | Only its owner's key takes funds out of an account, and only the operator administers. | SECURITY, What is protected; rules | E5 | held: within P50 | **BROKEN**: S2: the Python client shows its key to whoever has a replica's `tls.key`. L1's cases and S2's others hold | **BROKEN**: S2: the Python client shows its key to whoever has a replica's `tls.key`. S2's other cases hold | held: within P50, and S2's cases. S6 † is open | held: within P50, and S2's cases. S6 † is open | held: within P50, and S2's cases. S6 † is open | held: within P50, and S2's cases. S6 † is open | held: within P50, and S2's cases. S6 † is open | **BROKEN**: S6 †. Held otherwise: within P50, and S2's cases |
| P59 | A member reads only its own, and what is another's looks like what does not exist. | SECURITY, The defences; ledger.proto | E12 | held: 38,438 | held: 8,458 | held: 17,191 | held: 10,565 | held: 7,919 | held: 10,722 | held: 6,110 | held: 8,779 | held: 10,837 |
| P60 | A refusal shows nothing of another member's account save that it cannot be paid, and its payee finds no trace of it. | guarantees, A refusal is private; rules, Transfers |  | held: 49,898 receipts, and P21 and P50 | held: 15,494 receipts | held: 32,338 receipts | held: 19,067 receipts | held: 15,239 receipts | held: 21,233 receipts | held: 11,750 receipts | held: 13,560 receipts | held: 18,564 receipts |
| P61 | A revoked key settles nothing that is ordered after its revocation, and is shown nothing from there on. | guarantees, A revoked key |  | held: 186,387 calls, 8,986 entries | **BROKEN**: S3. Held otherwise: 33,062 calls | held: 85,379 calls, and S3's case of a restore. S3 † is open | **BROKEN**: A2 and A4. Held otherwise: 42,755 calls, and S3's case of a restore. S3 † is open | held: 32,574 calls, and S3's case of a restore. S3 † is open | held: 48,263 calls, and S3's case of a restore. S3 † is open | held: 36,585 calls, and S3's case of a restore. S3 † is open | held: 38,345 calls, and S3's case of a restore. S3 † is open | **BROKEN**: S3 †. Held otherwise: 49,168 calls, 33 revocations under faults, and S3's case of a restore |
| P62 | Ten seconds after a revocation is acknowledged the key reads nothing anywhere, and its open feeds get no more entries. | guarantees, A revoked key | E13 | held: 65,268 calls. Feeds that were already open were not checked | held: 9,716 calls, and feeds that were open | held: 25,788 calls | held: 11,284 calls, and a feed that was open | held: 8,344 calls. Feeds that were open are in P63 | held: 14,231 calls. Feeds that were open are in P63 | held: 10,654 calls. Feeds that were open are in P63 | held: 14,231 calls. Feeds that were open were not checked | held: 14,434 calls. Feeds that were open were not checked |
| P63 | Five seconds after a replica learns of a revocation, it closes every connection that has shown the key. | SECURITY, The defences |  | not checked: the clients reconnect by themselves | held for five kinds of HTTP/1 connection | held: six kinds of HTTP/2 connection were closed after 5.1 s | not checked | **BROKEN**: A7, at the admin port. At the client port, 24 connections of 12 kinds were closed after 5.0 to 5.1 s | held: 24 connections of 12 kinds at the client port were closed after 5.0 to 5.1 s, and two at the admin port at once | held: 24 connections of 12 kinds at the client port were closed after 5.0 to 5.1 s, and two at the admin port at once | held for the admin port: A7's case. The client port was not checked | not checked. A7's case held after the fix of F11 |
| P64 | No amount, balance, reference or counterparty of another member's can be recovered from proofs, and a link's receipt shows a payee only its own transfers. | SECURITY, What is protected; receipts, What a proof gives away | E12 | held for receipts: 99,796. What hashes give away cannot be shown by a run | **BROKEN**: S6 †. Held for receipts: 30,988 | held for receipts: 64,676. S6 † is open | held for receipts: 38,134 | held for receipts: 30,478 | held for receipts: 42,466 | held for receipts: 23,500 | held for receipts: 27,120 | held for receipts: 37,128 |
| P65 | The peer port admits only replicas of this cluster, both public ports need TLS, and where members' certificates are required a key works only with its member's. | SECURITY, The defences; operating, Requiring members' certificates |  | held for the peer port, at each replica of each run that tried the doors. Members' certificates were not checked | held: S9's cases, and wrong certificates at each port | held: S9's cases, and the first check's doors | held: S9's cases, and the first check's doors | held: S9's cases, and the first check's doors | held: S9's cases, and the first check's doors | held: S9's cases, and the first check's doors | **BROKEN**: S10, which was found later. Held otherwise: S9's cases, and the first check's doors | held: the first check's doors, and a restore that kept members' certificates (S10) |
| P66 | The admin port changes nothing, shows data only to the operator's key, answers only to its own names, and its keyless pages show no name, account, amount, reference or key. | SECURITY, The defences; operating, Watching |  | held: the doors of each such run. Foreign `Host` names were not checked | held: foreign `Host` names, and writes | held: the first check's doors. Foreign `Host` names were not checked | held: the first check's doors, and a foreign `Host`. See P61 | held: the first check's doors. Foreign `Host` names were not checked | held: the first check's doors, and a foreign `Host` | held: the first check's doors, and a foreign `Host` | held: the first check's doors. A foreign `Host` was not checked | held: the first check's doors. A foreign `Host` was not checked |
| P67 | No stranger and no member can stop the others from settling on the connections that they have, or take a replica's memory or CPU beyond a budget. | SECURITY, What is protected; operating, Budgets | E11 | not checked: it takes attacks, not faults | held for S1's, S4's and S8's cases. Floods can still keep new connections out (S6 †) | held: S1's, S4's and S8's cases. S6 † is open | held: S1's, S4's and S8's cases. S6 † is open | held: S1's, S4's and S8's cases. S6 † is open | held: S1's, S4's and S8's cases. S6 † is open | held: the cases of S1, S4, S8 and Q9. S6 † is open | **BROKEN**: Q10. Held otherwise: the cases of S1, S4, S8 and Q9. S6 † is open | held: the cases of S1, S4, S8 and Q10. S6 † is open |
| P68 | No malformed input from a network or a disk crashes a replica, and a stranger writes nothing to the history. | SECURITY, The defences |  | held for disks: P4, with no panic in 98 logs. Networks were not checked | held: L1's cases, extreme values in requests, and no panic in a storm. Malformed frames were not checked | held: 14,000 connections with malformed or extreme input at the three ports, as many datagrams, and 516 kinds of damage to files | held: L1's cases, extreme values and the largest batches, and no panic in a storm. Malformed frames were not checked | held: L1's cases, and no panic in a storm. Malformed frames were not checked | held: L1's cases, 3,129 connections with malformed or extreme input at the three ports, and no panic in a storm | held: L1's cases, 3,700 connections with malformed or extreme input, and no panic in a storm | held: L1's cases, and no panic in a storm or an aimed case. Malformed input from a network was not checked | held: L1's cases, and no panic in a storm or an aimed case. Malformed input from a network was not checked |
| P69 | No secret is logged or backed up, and a payer's reference is escaped for terminals, spreadsheets and the console. | operating, Settings; backup, Increments; SECURITY, The defences |  | held for secrets: 13 keys in no log or backup. Escaping was not checked | held for references in the command line's output. The console and secrets were not checked | **BROKEN**: Y5. Otherwise no secret was in a log at `trace` or in a backup, and 13 references were escaped for terminals and spreadsheets. The console was not checked | not checked | **BROKEN**: A8, in the console. Otherwise no secret was in a log at `trace`, a backup or a data directory, 18 references were escaped for terminals and spreadsheets, and HTML in Chromium | held: no secret was in a log at `trace`, a backup or a data directory, 18 references were escaped for terminals and spreadsheets, and A8's case | held: no secret was in a log at `trace`, a backup or a data directory, references were escaped for terminals and spreadsheets, and A8's and M5's cases | held: the cases of Y5, A8 and M5. Logs and backups were not searched for secrets | not checked. The cases of Y5, A8 and M5 held after the fix of F11 |

## Receipts

| | The promise | Source | Excepted | At 34ee6a8 | At f359d67 | At 47b0503 | At de2f076 | At 8904a52 | At fbe429f | At 0d3beb6 | At c2407c0 | At 041183e4 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P70 | The sender, and a payee if it settled, can fetch a receipt of any final request, and an owner a proof of its balance; both verify offline as documented. | receipts; ledger.proto, `GetReceipt` |  | held: 49,898 receipts, 24,141 proofs | held: 15,494 receipts, 6,063 proofs | held: 32,338 receipts, 14,053 proofs | held: 19,067 receipts, 7,893 proofs | held: 15,239 receipts, 6,396 proofs | held: 21,233 receipts, 8,877 proofs | held: 11,750 receipts, 4,899 proofs | held: 13,560 receipts, 5,450 proofs | held: 18,564 receipts, 7,519 proofs |
| P71 | A receipt or proof cannot be forged or altered by a member, nor by fewer than four replicas, and the verifiers call only a whole payment `settled`. | SECURITY, What is protected; receipts, What a receipt proves | E4, E5 | not checked: it takes forgeries, not faults | **BROKEN**: W7: a lost payment's receipt verifies. Altered proofs were refused by both verifiers | held: W7's case, with the new profile. An older profile † still takes a lost payment's receipt. Forgeries were not checked | held: 2,052 alterations of 14 receipts and a proof. Both verifiers took only those that changed no fact. An older profile † still takes a lost payment's receipt | held: W7's case, with the new profile. An older profile † still takes a lost payment's receipt. Forgeries were not checked | held: 2,070 alterations of 14 receipts and a proof. The verifiers took only those that changed no fact. An older profile † still takes a lost payment's receipt | held: 2,058 alterations of 14 receipts and a proof. The verifiers took only those that changed no fact. An older profile † still takes a lost payment's receipt | held: 126 alterations of 3 receipts were all refused, and W7's case. An older profile † still takes a lost payment's receipt | held: 126 alterations of 3 receipts were all refused, and W7's case. An older profile † still takes a lost payment's receipt |

## The clients and the command line

| | The promise | Source | Excepted | At 34ee6a8 | At f359d67 | At 47b0503 | At de2f076 | At 8904a52 | At fbe429f | At 0d3beb6 | At c2407c0 | At 041183e4 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P72 | The Python and Rust clients repeat a request only under its own number, fail over by themselves, and end each call with the ledger's answer or as unknown. | integrating, From Python and From Rust; clients/python/README |  | held for Python, whose calls are judged like any other, and for Rust through the command line | held: H5's cases, and both clients in storms | **BROKEN**: Y1. Held otherwise: H5's cases, and both clients in storms | **BROKEN**: A1. Held otherwise: H5's cases, and both clients in storms | held: H5's cases, and both clients in storms | held: H5's cases, and both clients in storms | held: H5's cases, and both clients in storms | held: H5's cases, and both clients in storms | held: H5's cases, and both clients in storms |
| P73 | The command line exits with 0 only for settled, 3 for refused, 4 for a conflict or a retired client and 5 for not yet known, and prints the number to repeat. | integrating, From the command line |  | held: 3,466 commands, for 0, 3 and 5 | **BROKEN**: `kestrel hold confirm` with a used number and no amount says settled, though it was another confirmation. W4's case holds | held: W4's case, and the storms' commands. W8 † is open | held: W4's and W8's cases, and the storms' commands | held: W4's and W8's cases, and the storms' commands | held: W4's and W8's cases, and the storms' commands | held: W4's and W8's cases, and the storms' commands | held: W4's and W8's cases, and the storms' commands | held: W4's and W8's cases, and the storms' commands |
| P74 | A number that the command line, a `Sender` or a leased sender takes by itself was never given to another request, after a crash or a restore too. | integrating, From Rust; backup, Restoring | E14 | held for the command line, with kills and recoveries: 3,466. Restores were not checked | held: 963 commands, and after a restore. W3's open part (E14) was not tried | held: 2,748 commands, and failed calls to the lease's disk. W3 † is open | held: 1,293 commands. W3 † is open | held: 1,074 commands. W3 † is open | held: 1,567 commands. W3 † is open | held: 904 commands. W3 † is open | held: 699 commands. W3 † is open | **BROKEN**: W3 †. Held otherwise: 1,312 commands |
| P75 | A logbook gives a name the same number for ever, across crashes, and refuses to open if it was emptied, deleted or is behind the ledger. | integrating, Surviving your own crash | E14 | held for Python across reopening: 2,349 names. Emptied and old files were not checked | **BROKEN**: W3, if a logbook stays open across `recover` and has a copy. W3's cases hold, as do 603 names | held: 1,598 names, and W3's cases. W3 † is open | held: 511 names, and W3's cases. W3 † is open | held: 435 names, W3's cases, and 81 names across 11 recoveries and 4 restores. C5 † and W3 † are open | held: 568 names, W3's cases, and the walks across recoveries and restores. W3 † is open | held: 348 names, W3's cases, and the walks across recoveries and restores. The races of M3 and C13 were not checked. W3 † is open | held: 253 names, and W3's cases. W3 † is open, and C14 was found later | held: 487 names, W3's cases, and C14's tests. W3 † is open |

## Backups, audits and restores

| | The promise | Source | Excepted | At 34ee6a8 | At f359d67 | At 47b0503 | At de2f076 | At 8904a52 | At fbe429f | At 0d3beb6 | At c2407c0 | At 041183e4 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P76 | A backup runs while the cluster serves, goes on at another replica if its source dies, and holds every request that was acknowledged before it began. | backup, Taking a backup | E8 | held: 196 backups under faults. A *whole* one is **BROKEN** by E8: `too_old_while_those_that_keep_it_are_down.py` | **BROKEN**: L13: no whole backup once a block is lost everywhere. Held otherwise: 40 backups | **BROKEN**: Y6 and L13: no whole backup across a hole. Held otherwise: 82 backups | **BROKEN**: Y6 †. Held otherwise: 50 backups, and `--accept-missing` across a hole | **BROKEN**: Y6 †. Held otherwise: 42 backups | **BROKEN**: Y6. Held otherwise: 49 backups, and `--accept-missing` across a hole | **BROKEN**: Y6. Held otherwise: 35 backups, and `--accept-missing` across a hole | **BROKEN**: Y6. Held otherwise: 40 backups, and 6 under a retention by age | **BROKEN**: Y6 †. Held otherwise: 52 backups, and 7 under a retention by age |
| P77 | A backup exits with 0 only if it is sound, and one that was interrupted has no manifest and is refused. | backup, Taking a backup |  | held: 342 audits, 19 failed backups refused | held: 70 audits, and S5's forged backup | held: 143 audits, S5's forged backup, and 399 failed calls to the disk | held: 79 audits, and S5's forged backup | held: 73 audits, and S5's forged backup | held: 85 audits, and both of S5's cases | held: 62 audits, and both of S5's cases | held: 64 audits, 4 failed backups refused, and both of S5's cases | held: 89 audits, 6 failed backups refused, and both of S5's cases |
| P78 | An increment goes on from the backup that it follows, can be audited or restored alone, and fails by name if blocks are missing between the two. | backup, Increments |  | held: within P77. A gap that retention made was not checked | held: within P77, and a gap that retention made is named | held: within P77. A gap that retention made was not checked | held: within P77, and a gap that retention made is named | held: within P77. A gap that retention made was not checked | held: within P77, and a gap that retention made is named | held: within P77, and a gap that retention made is named | held: within P77. A gap that retention made was not checked | held: within P77. A gap that retention made was not checked |
| P79 | An audit passes a sound series of backups, and fails one that is damaged, forged or has a gap. | backup, Auditing |  | held: P77; 250 damaged series and 1 with a gap were refused. Forgeries were not checked | held: P77 and P78 | held: P77 | held: P77, P78, and a series with a gap | held: P77 | held: P77, P78, and a series with a gap | held: P77, P78, and a series with a gap | **BROKEN**: F10, which was found later. Held otherwise: P77 | held: P77, F10's case, and 1,500 forged bits |
| P80 | A restored cluster has the backup's balances, holds, limits, members, used numbers and history, gives receipts of it under its new keys, and has a new operator's key alone. | backup, Restoring | E4 | held: 12 restores, 9,330 comparisons. Holds, limits and keys were not compared | **BROKEN**: S3. Held otherwise: balances, holds, limits, keys and receipts over three restores in a row | held: the storms' restores, S3's case, and one across an activation. Holds and limits were not compared | **BROKEN**: A3. Held otherwise: balances, holds, limits, keys, outcomes and receipts over eleven restores, some in a row | held: one storm's restore, S3's case, and four restores in the walks. Holds and limits were not compared | held: two storms' restores, S3's case, and balances, holds, limits, outcomes and receipts over further restores, some in a row | held: 2 restores in storms, S3's case, and balances, holds, limits, outcomes and receipts over further restores, some in a row | held: 3 restores in storms, 6 in a walk by age, and S3's case | held: 4 restores in storms, 7 in a walk by age, and the cases of S3 and F9 |
| P81 | No replica or disk of the old cluster can join or disturb a restored one, and a restored cluster is not bootstrapped without its history. | backup, Restoring | E3 | not checked: it takes an operator's mistakes | held: L11's case, an old replica, and a missing history | held: L11's case. An old replica and a missing history were not checked | held: L11's case, an old replica, and a missing history | held: L11's case. An old replica and a missing history were not checked | held: L11's case, an old replica, and a missing history | held: L11's case, an old replica, and a missing history | held: L11's case. An old replica and a missing history were not checked | held: L11's case. An old replica and a missing history were not checked |
| P82 | Retention drops only history that is older than its setting allows, never a block that follows the newest snapshot, and can free a disk with no byte left. | backup, The history; operating, A full or failing disk | E6 | held only within 32 MiB: a retention of 16 MiB kept under 8, and one of 33 MiB under 1. Days and a full disk were not checked | **BROKEN**: L4, as P5. Held for 29.9 and 31 days, and a disk with no byte left | held: L4's case of one step, and the storms. L4 † and W13 † are open | held: L4's case, and the storms. V5 † and V6 † are open | held: L4's case, and the storms. V6 † is open. A full disk was not checked | held: L4's case, the storms, two walks with wrong clocks, and twelve disks with no byte left. V6 † and I8 are open | held: L4's and Q6's cases, the storms, a walk with wrong clocks, nine disks with no byte left, and the runs with spared blocks. V6 † and I8 † are open | **BROKEN**: F9, which was found later. Held otherwise: L4's and Q6's cases, the storms, the walks by age, and the small disks. V6 † and I8 † are open | **BROKEN**: L4 † and Q6 † under a majority of wrong clocks, and I8 †. V6 † is open. Held otherwise: the cases of L4, Q6 and F9, the storms, the walks by age, and the small disks |

## Recovery and other procedures

| | The promise | Source | Excepted | At 34ee6a8 | At f359d67 | At 47b0503 | At de2f076 | At 8904a52 | At fbe429f | At 0d3beb6 | At c2407c0 | At 041183e4 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P83 | `kestrel recover` keeps every final block that a remaining disk can replay from its log and its history, changes nothing until it is given the height that it printed, and can be repeated if interrupted. | guarantees, A cluster comes into being once; operating, A majority of disks is lost | E3, E4 | held: 13 attempts under load, about half of them killed, with every block that a remaining disk had signed | held: 6 attempts under load | held: 14 recoveries under load | **BROKEN**: A5, which costs time: the command cannot be repeated while the replica is down. Held otherwise: 14 attempts under load, and as P5 | held: 16 attempts in storms, and 11 recoveries in the walks | held: 14 attempts in storms, and the walks. One of 30 recoveries beside a survivor that still led had to be repeated | held: 25 attempts in storms, the walks, and G5's case | held: 10 recoveries in storms, 5 in a walk by age, and G5's case | held: 11 recoveries in storms, 7 in a walk by age, and 3 after a salvage |
| P84 | After a recovery every answer at or below the kept height stands, and all the promises hold again from there. | operating, A majority of disks is lost | E4 | held: those runs went on, and passed | **BROKEN**: W7, as P71. The storms went on after their recoveries, and passed | **BROKEN**: Y7. Otherwise the storms went on after their recoveries, and passed. W3 † is open | **BROKEN**: A2, and Y7 †. Otherwise the storms went on after six recoveries, and passed; seed 5104 ended at A5. W3 † is open | **BROKEN**: Y7 †. Otherwise the storms went on after eight recoveries, and passed. W3 † is open | **BROKEN**: Y7. Otherwise the storms went on after eight recoveries, and passed. W3 † is open | **BROKEN**: Y7. Otherwise the storms went on after 9 recoveries, and passed. W3 † is open | **BROKEN**: Y7. Otherwise the runs went on after 15 recoveries, and passed. W3 † is open | **BROKEN**: Y7 †. Otherwise the runs went on after 21 recoveries. W3 † is open |
| P85 | A disk that a recovery left out serves nothing and changes nothing if it turns up. | operating, A majority of disks is lost | E2, E3 | held: 2 disks turned up. That they stay unchanged was not checked | **BROKEN**: `recover` beside four old disks (E2). Held for one disk that turns up | **BROKEN**: `recover` beside four old disks (E2). Held for the disks that turned up in storms | **BROKEN**: `recover` beside four old disks (E2) †. Held for the disks that turned up in storms | **BROKEN**: `recover` beside four old disks (E2) †. Held for the disks that turned up in storms | **BROKEN**: `recover` beside four old disks (E2). Held for the disks that turned up in storms | **BROKEN**: `recover` beside four old disks (E2). Held for the disks that turned up in storms | **BROKEN**: `recover` beside four old disks (E2). Held for the 2 disks that turned up in storms | **BROKEN**: `recover` beside four old disks (E2) †. Held for the disks that turned up in storms |
| P86 | `kestrel salvage` makes a snapshot out of a disk's history, and gives up only the blocks that cannot be reached, only when told to, and keeps them in files. | operating, A majority of disks is lost | E3 | not checked: no recovery asked for it | held: lost snapshots, an interruption, and a sound disk | held for lost snapshots across an activation. Giving up blocks was not checked | held: lost snapshots and logs, in restored clusters too, and giving up the blocks behind a hole | not checked | held: lost snapshots and logs, interrupted runs, and giving up the blocks behind a hole | held: lost snapshots and logs, interrupted runs, and giving up the blocks behind a hole | not checked | held: lost snapshots and logs, 21 interrupted runs, and giving up the blocks behind a hole |
| P87 | Replacing or moving up to three machines, renewing certificates and replacing the authority, as documented, lose nothing and stop no service. | operating, Routine work |  | held for empty disks and moves (P4, P47). Addresses and certificates were not checked | held: S9's cases, and a new authority under payments. New addresses were not checked | **BROKEN**: Y6, in a restored cluster. Held for three replacements and a move to new addresses under payments, and S9's cases | **BROKEN**: Y6 †. Held for empty disks and moves, and S9's cases. New addresses were not checked | **BROKEN**: Y6 †. Held for empty disks and moves, and S9's cases. New addresses were not checked | **BROKEN**: Y6. Held for empty disks and moves, and S9's cases. New addresses were not checked | **BROKEN**: Y6. Held for empty disks and moves, and S9's cases. New addresses were not checked | **BROKEN**: Y6. Held for 39 changes of address, and S9's cases | **BROKEN**: Y6 †. Held for 62 changes of address. Certificates were not renewed |
| P88 | A replica locks its directory, and refuses wrong settings or a secret that others can read with 78. | operating, Settings |  | held: 1 second start, 1 readable key, and 1 wrong setting | held for the lock alone | **BROKEN**: Y3. Five other wrong settings gave 78. The lock and a readable secret were not checked | held: a second start, and two readable secrets. Wrong settings were not checked | not checked | **BROKEN**: K5, for 3 of 79 wrong settings. Held for the others, eight modes of secrets, and six second users of a directory | held: 79 wrong settings, K5's case, eight modes of secrets, and six second users of a directory | held: K5's case, a second start, and two readable secrets | held: a second start, and two readable secrets. Wrong settings were not checked |
| P89 | Installing a release changes no result until new rules are activated, and until then any replica can be rolled back. | guarantees, An upgrade; versions |  | held with the trial rules, upgraded and rolled back under faults | **BROKEN**: W11. Held for the upgrades and rollbacks that storms drew | held: the storms' upgrades and rollbacks, and W11's case. W11 † is open | held: the storms' upgrades and rollbacks, W11's case, and changes of build after recoveries and restores. W11 † is open | held: the storms' upgrades and rollbacks, W11's case, and changes of build under a retention. W11 † is open | held: the storms' upgrades and rollbacks, W11's case, and changes of build in the walks. W11 † is open | held: the storms' upgrades and rollbacks, W11's case, and changes of build in the walks and over spared blocks. W11 † is open | held: the storms' upgrades and rollbacks, W11's case, and changes of build over spared blocks. W11 † is open | held: the storms' upgrades and rollbacks, W11's case, and changes of build over spared blocks. W11 † is open |
| P90 | New rules start at one height everywhere, only if every replica that is not named can run them; one that cannot stops with 78 and its disk stays sound. | guarantees, An upgrade; operating, Upgrading |  | held: 7,407 headers. A replica that lacked the rules stopped with 78 twice, with small bounds | not checked: no storm activated the trial rules | held: 30,603 headers; ten activations were refused; replicas that lacked the rules stopped with 78, and came back | held: 40,313 headers | not checked: no storm activated the trial rules | held: 35,839 headers, and six activations under payments and a kill. The replica that lacked the rules, running, down, paused or emptied, stopped with 78 and came back | held: 7,861 headers, and two activations under payments and a kill. The replica that lacked the rules, running or emptied, stopped with 78 and came back | held: 9,875 headers. A replica that lacks the rules was not checked | held: 8,311 headers. A replica that lacks the rules was not checked |
| P91 | Old blocks are replayed, audited and restored under their own rules, and a release reads all older files. | guarantees, An upgrade; versions |  | held for backups across an activation. There is no older release | not checked | held: a replay, a salvage, an increment, an audit, a recovery and a restore across an activation. There is no older release | held: salvages, audits, recoveries and restores across an activation. There is no older release | not checked | held: replays by another build, salvages, increments, audits, recoveries and restores across an activation. There is no older release | held: replays by another build, salvages, increments, audits, recoveries and restores across an activation. There is no older release | held for the storms' backups across an activation. There is no older release | held for the storms' backups across an activation. There is no older release. Files from before F10 are refused by name |
| P92 | `kestrel status`, `/readyz` and the alerts tell a stall, a replica that does not serve, missing history and who is heavy or refused. | operating, Watching and Alarms |  | not checked: not what clients are told | held: W10's and W15's cases, and the alerts for stalls and suspects. Heavy members were not checked | **BROKEN**: Y2 and Y3. Held for heavy and refused members, hung disks, and W10's and W15's cases | held for W10's and W15's cases. Heavy members were not checked | held for W10's and W15's cases. Heavy members were not checked | held: W10's and W15's cases, and the metrics for a heavy and a refused member | held: W10's and W15's cases, and the metrics for a heavy and a refused member | held: W10's and W15's cases | held: W10's and W15's cases |

## Exceptions

| | What the documents except | Source |
|---|---|---|
| E1 | A fourth disk that goes back before the cluster is healthy again voids the promises, unless four can tell, in which case the cluster stalls. | guarantees, The faults that they hold under |
| E2 | Not against an operator who vouches for a disk that went back, runs two copies of a replica, runs `recover` while four old replicas still run, or bootstraps copies taken before the first bootstrap; nor a virtual machine restored with its memory. | the same; operating, first paragraph |
| E3 | Another disk's `history-manifest` or `history-floor-*` makes a replica drop its own oldest blocks. Some sealed or certificate-less files of another cluster or timeline are taken. A log that is cut short cleanly passes for sound, and blocks behind a hole are then set aside unasked, and not told to `recover`. | journal/reviews/seventh-recovery-review.md, What is left; journal/decisions/timelines.md |
| E4 | A recovery gives up whatever only the lost disks held, and a restore whatever came after the backup. Answers above that height are void, a refused request may have settled, and receipts of lost payments still verify. | operating, A majority of disks is lost; backup, Restoring |
| E5 | Not against a replica that lies or is taken over, nor a bug in execution that every replica shares. Requests are not signed, and the operator can add a key to any member. | guarantees, The faults that they hold under; SECURITY, What is not defended |
| E6 | Not against four wrong clocks or a suspended machine. Holds can be later while fewer than four right clocks are in touch. A majority of clocks that are ahead ages the history. | guarantees, A hold never expires early; backup, The history |
| E7 | A restore or a recovery forgets the numbers, refusals and retirements above its height. | integrating, The one rule |
| E8 | A replica that is down or filling a gap does not count as keeping a block, so that block is `too old` meanwhile, and a whole backup starts after it. | backup, Replicas that keep different amounts |
| E9 | The cluster also stalls with one machine down and three rebooted, after a blackout until all seven answer, and with a majority that lacks the rules in force. | guarantees, What stalls, and why |
| E10 | A member may overdraw its rate by a batch at each gateway, and by a burst when a gateway restarts. With the default limits it can push others' history out of a retention by size. Linearizable reads count against no limit. | limits, How the rates are kept; SECURITY, From members |
| E11 | Floods delay or keep out new connections. Several members have several budgets. The backstop on memory misses a culprit under 16 MiB, and can close an honest member. | SECURITY, What is not defended |
| E12 | Balance proofs show when neighbouring accounts change, and who dealt with whom on a quiet ledger. A payer learns whether an account can be paid. Everyone sees how busy the cluster is. | SECURITY, What balance proofs show |
| E13 | An operator's revoked key can still see a cut-off replica's status and overview, and time in which a machine is suspended does not count. | guarantees, A revoked key |
| E14 | Not with a copied or restored lease directory, nor an old logbook whose later payments are all in flight or were all lost in a restore. | integrating, From Rust and Surviving your own crash |
