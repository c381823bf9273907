# The first check of the promises of release 0.2.0

**Summary:** Two promises were broken, and both have since been fixed. No payment was lost or answered wrongly. The judge had become more lenient in four places, of which three are tightened.

[The list of promises](../../check/promise-list.md) grew from 92 rows to 132. The runs used a release build of df679ddf. **The fixes that came after that commit had only [a short repeat](#the-repeat-at-67a57eef).**
Every replica was its own process. The runs shared four cores of a machine with three to eight runnable threads for each core. Nothing ran at 60,000 transfers a second, and no machine was restored with its memory.

## What was broken

- **P131.** `/status` called a field `disk_state` that 0.1.0 calls `provenance`. A rename in the code had reached the JSON.
- **P80.** A cluster that was restored from whole backups printed that its history began at block 1, and then called all below the old floor too old. Another storm had found that already.

The documents lacked one step to upgrade. The `backup` and `recover` of 0.1.0 fail against a new cluster, and its `feed` fails at the operator's new commands. The changelog now says so.

## Runs under random faults

| `check/run` with | Calls | Result |
|---|---|---|
| `--seed 8103 --seconds 30 --rate 1500 --workers 2` | 59,830 | held |
| `--storm --seed 8102 --seconds 100 --rate 1000 --workers 1 --disasters 0.4 --retaining 3 --retention-mib 12` | 55,397 | held, with a recovery that was killed six times |
| `--storm --seed 8106 --seconds 60 --rate 500 --workers 1 --kinds pause stutter cut split flap step_clock` | 21,313 | held |
| `--storm --seed 8107 --seconds 100 --rate 500 --workers 1 --kinds step_clock kill retune split pause terminate` | 71,132 | held |
| `--storm --seed 8104 --seconds 90 --rate 500 --workers 1 --retaining 7 --retention-mib 12`, and an archiver | 53,944 | held, but its restore broke P80 |
| The same with `--seed 8105 --seconds 110 --disasters 0.4` | 56,530 | held, with two recoveries |
| The same as 8104 with `--seed 8101` | 87,476 | the storm's rules held. It gave no verdict on the archive, and is not counted |

In the last three, only `kestrel archive` raised the floor. It wrote to SeaweedFS on loopback, and every 6 to 16 s it was killed or paused, or the store was paused.
The judge took the floors from the log. Afterwards each archive was audited from the genesis, and its state, 30 receipts and four statements were compared with the record.

The check itself made these mistakes:

- With seed 8101, a second SeaweedFS used the same ports in another network namespace. It names its Unix sockets in `/tmp` after its ports, so the two stores collided.
- Seeds 8102 and 8103 ran a judge that was newer than its `.proto` files, and seeds 8104 and 8105 compared receipts by a name that does not exist. The same records were judged again.
  That left out the final restore of 8102 and 8105.
- The migration run compared an archive's statement together with a line of standard error. Its second seed showed that line to be the only difference.

## A flood that did not end in CI

CI's `check/run --seed 1` gave up with "waited 120 s in vain until a flood is held back, overtaken and settled". Every other rule held. The load average was about 250, and two of the storms above ran on its cores.
Its record shows 130 to 3,800 requests a second where the slowed executor allows 20,000, and 24 changes of leader in two minutes. [T7](../bugs/tests/T7-check-chokes-its-own-flood.md) saw a slower form of that episode give up on a busy machine too.

That episode was then run alone, with each release and its own check. Side by side on four cores, it took 22 s with 0.1.0 and 20 s with this build. One after the other, it took 11 s and 11 s.
So starvation is the likely cause, and no regression showed. The failure itself was not reproduced.

## Aimed runs

These scripts are not in the repository. All held.

- **The migration run,** twice, on seven replicas. The Python client of 0.1.0 paid, kept a logbook and followed a feed throughout. The old cluster was killed under load with two holds open, one replica behind and one emptied.
  `kestrel migrate` was killed five times. Then replicas were killed and emptied, an archiver raised the floor past the migration, an archived payment was repeated, and four disks were lost and recovered from.
- **A fork.** All seven disks went back after a payment had been archived. Every replica refused that payment's checked token and took an earlier one, `verify --online` refused its receipt, and the archiver raised its alarm.
- **A blackout of three days.** Payments stalled until the date was confirmed, and a hold of ten minutes stayed open.
- **Full disks.** Three replicas filled file systems of 220 MiB, refused members, and started again with no byte free. An archiver then freed them.
- **Fifteen genesis files.**

## Programs for 0.1.0

| What ran against a new cluster | Result |
|---|---|
| The old README's and `integrating.md`'s examples, but for those in Rust, and the old tests of the Python and minimal clients | 317 passed. Some need no cluster, such as the 56 of the old vectors |
| 174 commands, help pages and HTTP answers, with 19 old settings, compared with an old cluster's by exit code, flags, JSON fields and metric series | With the new command line only `provenance` and the announced `interim` differed. The old one also failed as said above |

## The repeat at 67a57eef

| Run | Result |
|---|---|
| `check/run --seed 8109 --seconds 0 --rate 1500 --workers 2` | held, over 41,109 calls |
| The storm of 8104 and its archiver, with `--seed 8108 --seconds 70 --disasters 0.2` | held, over 88,084 calls and one recovery. It had no backup left to restore |
| A restore from backups on both sides of a raised floor, for P80 | held. A first try timed out, because it started three of the new cluster's seven replicas |
| The 174 comparisons with the new command line, for P131 | only the announced `interim` differed |

## Rows that were weakened since bf15cd4

Each has its line in the changelog.

| Row | What is no longer promised |
|---|---|
| P12 | The first start of a release checks the blocks below its snapshot. The archiver now does, which is P103. |
| P53 | A hold ends within 0.65 s and two round trips of its lifetime. |
| P82 | A retention setting frees a full disk by itself. P108 and P109 replace that. |
| P91 | A replica reads the files of 0.1.0 without a migration. |
| E9, for P36 | Four replicas settle although one was paused with its clock, or although the date is in doubt. |

Only P53 had been changed in the list. The others had changed in the documents alone. P14, P25 and P52 are stronger, E2 and E6 are narrower, and E8 is gone.

## Whether the judge became more lenient

| Change since bf15cd4 | Verdict |
|---|---|
| With a floor, the last reading of every replica's log began wherever reads stopped failing. | Too lenient, since `history missing` or a timeout passed for the floor. Now only `too old` does, and that is judged. |
| The clocks of four mended replicas were corrected whenever all four doubted the date. | Too lenient, since that took the replicas' word. Now all four must have restarted in that round. |
| A replica can restart itself under the same process id. | "No replica exits unasked" could not see that. A storm now searches the logs. |
| A hold may be late by all the time that a change of leader leaves uncounted. | **Still more lenient than the documents,** which excuse only a block's and a heartbeat's delay. Seed 8106, with 30 terms and no restarts, was also judged with no such excuse, and none of its 3,633 holds was shown to be late. |
| After a recovery, any entry of the log may say `OTHER_TIMELINE`, and a session's read may be forked during one. | These follow new behaviour. The judge does not check that such a batch did name an old timeline. |
| `too old` needs a floor, later pages of balances keep their height, and batches name a timeline that does not exist. | Stricter. |

No rule held the new limit on backdating. The storm now has one, with a doctored record.
