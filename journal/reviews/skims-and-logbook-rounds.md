# Review of skimmed blocks, shared receipt trees and the Python logbook's rounds

**Status:** both findings are fixed.

**Summary:** Skims and excerpts held. Sending several batches for each check had brought two defects into Python's logbook: a repeated name could be both refused and paid, and a rate limit left many names unknown.

## Findings

| Defect | Fix |
|---|---|
| A name came twice in one `submit_many`, in two batches of a round. The first was refused, a recovery lost that, and the second was sent again and settled. A caller who replaces a refused name would pay twice. | Refusals are synced before anything is sent again. |
| A round of 16 batches had the deadline of one. A rate limit's burst makes the first rounds brief, so they grow just before the limit binds. At 800 transfers a second and a deadline of 8 s, names ended as unknown, although each batch needs only 1.3 s. | Each batch has the deadline from the end of the one before. |

Both have tests in `clients/python/tests/test_bulk.py`, which failed before the fixes. The first uses the stand-in ledger, and the second a real replica.

## What held

- **Skims.** They agree with the decoder on 200,000 blocks of the model's traffic, three quarters of them damaged, under three versions of the rules. They also agree on the history that release 0.1.0 wrote.
- **Excerpts.** Short pages of feeds and statements, from every index of 1,500 blocks, equal those of the whole block. Members took turns at one cache.
- **The logbook on three replicas that require signatures.** 60,000 names were paid exactly once across three kills of the client. So were 60,000 more while its gateway was paused and the next one killed.
- **By reading only.** A receipt uses a cached tree only for the very block that it was built from. A page has its events either in columns or in rows, so Python keeps their order.

## Files under a rising floor

This was only read. A floor that passes a run's `since` gives "unknown" in each round. A file from the newer half of the history [names no `since`](../decisions/files.md), so a floor that jumps over its first run during a second one would have it paid again. That is now a [stated limit](../../docs/known-issues.md#stated-limits).

## The benchmark with observers

It gave no wrong or missing answer with 2,000 members and feeds on four busy cores, nor with 240 members, `--reader-cores` and 12 load processes. Connecting 2,000 members from one process took 36 s.

An earlier failure, whose message was lost, did not recur. The likely cause is the limit on open files: the load plans for two voters a member, and overloaded clients dial more.
With a tenth of the limit and of the members, the run ended but reported negative CPU times and no memory, as if it could not open `/proc`. Give `--load-processes` for such runs.
