# The fourth check of release 0.2

**Summary:** Aimed cases found four bugs, of which two paid twice. All four are fixed. On the final code no answer was wrong, at a million transfers a second too, but one run gave up waiting for a flood.

[The list](../../check/promise-list.md) grew from 213 promises to 226, and its unchecked rows fell from 91 to 31. The checker wrote the four fixes, and no other code of the product.

## What it found

| Finding | Now | Case in `check/cases` |
|---|---|---|
| An issue or a withdrawal was paid again under one reference, if a run had `--client` and `--seq`. | Fixed: the reference gives the id unless `--id` does. | `funding_is_paid_again_under_a_number` |
| A file that a fast clock had dated seemed newer than its own first run. Past retention it was paid again. | Fixed: a file waits for the ledger's date. | `file_from_a_fast_clock_is_paid_twice` |
| A batch of 200 acceptances and their returns was written to the log 201 times, though it was admitted once. | Fixed: four times at most. Its member sends the rest again. | `returns_multiply_their_batch` |
| An order that had settled exited with 1 once it was past retention, and did not say that it may have settled. | Fixed: too old, and exit code 5. | `snapshot_crosses_an_epoch` |
| **A funding that is run again past retention is paid twice.** | A [stated limit](../../docs/known-issues.md#what-follows-from-the-design). | `funding_past_retention_is_paid_again` |
| A verifier of 0.1.0 calls the receipt of a payment with an id invalid, and the new command line gives its payments ids. | P130 is weakened. | none |
| A released voter answers reads, rightly, where the documents said that it serves no member. | P195 is weakened. | `operators_slips_are_refused` |

The documents had also weakened P36, P53, P93 and P152 with no line in the changelog. It now has those lines.

## The runs

All used a release build of 5ed294cf, with seven replicas as processes. The first five shared five cores of a busy machine. All but the storm had `--signed --seconds 0`, which strikes with each kind of fault once.

| Seed | Options | Rate | Calls | Verdict |
|---|---|---|---|---|
| 9201 | | 2,000 | 102,759 | held |
| 9202 | `--rotations --link-mbit 30` | 1,000 | 143,357 | held |
| 9203 | `--observers` | 1,000 | 123,726 | held |
| 9204 | `--link-mbit 15` | 2,000 | 175,461 | **failed** |
| 9205 | `--storm --seconds 180 --disasters 0.3 --retaining 3` | 1,000 | 196,742 | held, with four recoveries |
| 9301 | [`check/million`](../../check/million), on 32 cores at real-time priority | 1,000,000 | | held |

The last sent 20,000,000 unsigned transfers in 20 s. The leader was paused, a replica restarted, the leader killed and a disk emptied. The longest stall was 313 ms.
Of those transfers 17,103,302 settled, 2,796,822 were refused and 99,876 were repeats. A replay agreed with every answer, and with the balances of the six live replicas. That judge objected to each of four doctored records.

Seeds 9101 to 9104 held on two earlier builds, and are not counted.

### The run that failed

It "waited 120 s in vain until a flood is held back, overtaken and settled", and so tried no later fault. Every other rule held.
The checker had started aimed cases on the same five cores, beside two runs. The log shows 170 to 7,400 requests a second, where the slowed executor allows 20,000, and seven terms in 40 s.

The same seed was then run once with fewer neighbours. The episode took 16 s, and all 185,240 calls held. So starvation is the likely cause, as in [T7](../bugs/tests/T7-check-chokes-its-own-flood.md), but that is not proved.
Towards its end four fifths of the log were repeats, so the clients' own retries also kept the queues full. That resembles [H11](../bugs/consensus/H11-retries-behind-a-narrow-window.md#why-that-was-not-enough), which was not ruled out.

## Aimed cases

All held on that build, and 54 older cases gave their expected verdicts.

- **The aimed epoch,** `snapshot_crosses_an_epoch`. Two voters slept through a change of the voters, a close and a raised floor. They fetched a snapshot with a hold, an offer and returns in it, and were then needed for a majority. Archived payments were sent again.
- **The aimed recovery,** `approved_recovery_meets_open_business`. Four disks were lost with an acceptance, a return, a funding and a close. The cluster was recovered and then restored, each by an order.
- **The aimed migration.** Release 0.1.0 was killed under load with four holds open, one replica behind and one emptied. Its own command line went on paying afterwards. Two attempts ended before the migration, when an unoptimised 0.1.0 timed out on those cores.
- `returns_race_their_payments`, `operators_slips_are_refused` and `limits_currencies_and_receipts_keep_their_word`.
- **By hand:** 300 plain issues killed at random, two archivers killed beside a mock of S3, an upgrade of the rules, and a salvage from an observer. That last first ran out of time on the starved cores.

The scripts of the migration and of the last item are not in the repository. On an earlier build, the examples of 0.1.0's guides, but for Rust, and 25 tests of its Python clients passed. Two sentences about conflicts had changed.

**A raised floor alone does not test retention.** The ledger's table still knows an id for a minute, and forgets it only when it takes another. Two first attempts passed for that reason.

## What was not run

No stolen replica, forged snapshot, slow leader, real restored machine, package or generated client was tried. Nor was any bound on memory, or on time. The run at a million had no signatures, offers or reads.
