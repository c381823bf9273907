# G4: A bank's single payments keep it from reading

**Status:** fixed.

## How it showed

A review of the fix for [T6](../tests/T6-reads-on-the-execution-thread.md) had one bank post single transfers to one replica for ten seconds, and read its balance once.

| `tuning.client_threads` | Payments a second | The read took | Without T6's charge |
|---|---|---|---|
| 1 | 4,500 | 0.1 s | 0.1 s |
| 2 | 9,300 | 11 s | 0.08 s |
| 4 | 15,300 | 18 s, and the next one 6 s | 0.02 s |

The machine was crowded. On a faster one, one thread should pass the edge too. The bank's feeds and statements are on the same budget. The guide promises that this budget is apart from the one for transfers.

## Cause

`Service::settle` checks each call's key by a look at the state, and every look is charged to the member's budget for reads. Since T6 that is at least 100 µs, so 5,000 calls a second take all of it.
A payment waits only for the other budget, so nothing slows the calls, and the debt grows without bound. A stream is charged once, and is not affected.

## Fix

The check of a key for a payment, or for opening a stream, is no longer charged to the budget for reads. The budget for transfers already limits those calls. The charge never slowed them.

## Test

`check/cases/single_payments_starve_their_banks_reads.py`. It slows the replica's clock, so that a slow machine reaches the rate too.
Since [Q10](Q10-valid-refused-batches-use-execution.md) most payments make no look at all, so the case would show the charge only if that fix were undone too.
