# The check of details, the rule of doubt and the index of ids

**Summary:** Aimed cases found nine bugs, of which two paid twice and one reported a payment that was never made. All are fixed, but for one stated limit. No record of clients under faults showed a lost payment, a second one or a wrong answer.

The check was independent of the code. It read each change as it arrived, and aimed cases at it on real processes. It follows [the check of the redesigns](check-of-release-0-4.md).

## Findings

| Where | What happened |
|---|---|
| Files | A row that 0.2.0 had paid with a structured reference was paid again. |
| Files | So was a row with no reference, under a new UETR. With neither, and a new `MsgId`, it is still a new payment, which is a stated limit. |
| Files | A payer named another bank as the debtor's agent, and reused that bank's UETR. The payee's status report then said `ACSC`, although nothing was paid. |
| Files | `file incoming` named a customer other than that of the credited account. |
| Files | A payment with a blank reference stopped its payee's `file incoming --into`. |
| Files | A `MsgId` was used again after a recovery. |
| Files | The deadline of an instant payment was judged wrongly on an idle ledger. |
| Orders | While the date was in doubt, an order took effect five days after it had expired (`expired_order_takes_effect_while_the_date_is_in_doubt.py`). |
| Time | A leader that was paused together with its near peer gave a block an old date, which 0.3.0 did not. |

Only the order has a case from this check. The others went to the authors of the changes as scripts.

One command also read a whole feed, which took 3.4 s for 500,000 entries, and is now bounded. `bootstrap` said that the cluster serves while its date was in doubt, and was not tried again.

## Where nothing was found

- **Details.** Every call was made as the payer, the payee, a stranger and the operator, and showed only what the manual allows. The limits held, as did a flood of 95 MB, a rebuilt replica, a backup and its audit. The command line and the verifier of 0.3.0 work on such a ledger.
- **Files.** 1,008 hostile details gave messages that an independent parser accepts. None of 78 respelt files was misread.
- **The directory.** Each refusal in the manual's table was tried, also after a restart and on a rebuilt replica.
- **The index of ids.** With 1.5 million ids and more, a sample of 3,000 to 4,800 was repeated after each of eleven steps. Those were kills, six kinds of damage, old files, files deleted while it ran, a rollback to 0.3.0 and a second upgrade. Each repeat got its first place.
  So it did after a recovery that left the files of the lost blocks in place, whether this release or 0.3.0 made the new blocks.
- **Only read:** the changes to the archive, the report of silent members, and the threads that encode a snapshot. The edge's framer was read, and carried the streams of the last runs below.

## The record under faults

The rig is that of the earlier check. It now sends details and signs them by itself, repeats ids with other details, and follows them through feeds, lookups, statements and receipts.
A new fault puts back a replica's disk, boot marker and monotonic clock together.

An "upgrade" begins on 0.3.0 and restarts one replica at a time. As far as the run lasts, it goes through a mix, a full upgrade and a full rollback, with faults between them. It ends by activating rules 4. [The working set](../decisions/working-set.md) was taken out again.

| Build | Run | Calls | Faults | Verdict |
|---|---|---|---|---|
| The rule of doubt, `6cd2b7c4` | An upgrade, with suspends, moves and power cycles | 92,006 | 59 | holds |
| The same | Restored machines | 104,522 | 65 | holds |
| `061db8f0` | An upgrade, with restored machines, growth and blackouts | 105,067 | 72 | holds |
| The same | Faults of a minority only | 111,672 | 117 | holds |
| Details, `a4a6733b` | Signatures, and a full table of ids | 64,842 | 56 | holds, once the judge was corrected |
| The same | An upgrade | 52,827 | 36 | likewise |
| All of those, `53af5934` | A signed upgrade | 84,969 | 68 | holds |
| The same | A full table, a net currency and full disks | 118,667 | 78 | no wrong answer, but **not whole at the end** |
| `0267f4a0` | That run again | 87,042 | 90 | holds |
| The same | A signed upgrade | 60,666 | 58 | no wrong answer, but **a stall of 14.5 s was reported** |
| The first framer, `f437036c` | Signatures and large blocks | 65,980 | 53 | holds |
| The working set, `50c5c0bf` | An upgrade | 124,170 | 43 | holds |
| The same, beside `53af5934` | Large blocks | 34,821 | 13 | no wrong answer, but **one replica caught up 4 s too late** |
| The later working set, the framer and the index | A signed upgrade, with large blocks | 57,395 | 26 | holds |
| The same, beside `0267f4a0` | Large blocks | 64,070 | 49 | holds |
| The code of `19edeb01`, which has everything but the working set | A signed upgrade, with its full rollback | 56,511 | 49 | holds |
| The same | A full table, a net currency and large blocks | 95,023 | 62 | holds |
| The same | An upgrade and its full rollback, with restored machines, blackouts and seven changes of the voters | 97,527 | 82 | holds |
| The same | Signatures, and faults of a minority only | 99,069 | 105 | holds |

The judge at first told empty details from none, and so objected to right answers. It was corrected, and judged the same two records again. It then caught each of 13 kinds of planted lie. Those records hold 242 conflicts by details alone.

Two of the three failures were the rig's. In the first, two faults overlapped, so that a full disk was never freed. In the second, the recorder itself was starved, and ended no call for 15 s. The log has settled payments in each of those seconds.

**The third is not explained.** An emptied replica was paused, and then reopened all its links with small TCP segments. It was whole after about 64 s, where the judge allows 60. The machine was starved.

Nothing was really synced, so no run lost an unsynced write. None had a recovery, a restore from a backup, an archive, a change of presence or a machine that was really restored with its memory.

## The changed tests

The verdicts on [late holds](changed-tests/late-holds.md) and on [the lean benchmark](changed-tests/lean-benchmark.md) are on those pages. Three of the former's replacements are weaker.
Three cases of restored machines had become weaker too, since they stopped at the log line of a doubt. They pay on after it again.
