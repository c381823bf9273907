# A refused payment settles after a recovery, although its `since` is older

**Status:** open.

## How it showed

An independent test of the clients had two payments refused, one with a time as its `since` and one with a token. A recovery lost both refusals, and the same commands then settled. The known issues said that such a request looks like a first attempt, which holds only without a `since`.

## Cause

A call that names no timeline is bound to the present one. The gateway lowers a `since` from a lost block, and compares no time with the recovery's.

## What was considered

Nothing was built.

| Option | Why not |
|---|---|
| Answer `recovered` for an unrecorded id whose `since` is older than the timeline, unless the call names the present one | [The manual](../../../docs/timelines.md#after-a-recovery), and that of 0.4.0, send each lost payment again in just that form. A program that follows it would never pay them, and `lost_payment_with_its_since_cannot_be_sent_again` and `since_holds_across_recoveries` demand that it does |
| Do so in the gateway | The clients fill in the present timeline, so it cannot tell whose word that is |
| Do so only for a lost block's token | A `since` is from before the first attempt, so most are in blocks that were kept. Times are the usual form |

A `since` may also be far older than its instruction, as when a program uses one for a whole day. All its new payments would then be held back.
The first option is the sound one, as [for the connector](../../decisions/instructions-from-before-a-recovery.md). It changes the procedure after a disaster for both libraries and the command. Until then, a sender that saves its timeline is safe.

## Test

[`refused_payment_with_a_since_from_before_the_recovery_settles`](../../../check/cases/refused_payment_with_a_since_from_before_the_recovery_settles.py) is expected to fail.
