# The deadline of an offer

**Status:** current.

**Summary:** From rules 5 on an offer may name a date at which it can no longer be made or answered. Its lifetime still decides when it expires.

## The problem

An instant payment [could settle after its time](../bugs/connector/instant-payment-outlives-its-time.md). A lifetime counts from the offer's block and only while the ledger runs, so the sender could bound neither the way to the ledger nor a blackout.

## The options

Only the chosen one was built.

| Option | Result |
|---|---|
| Date the request so that it is soon mistimed, or let its signature expire | Both count whole seconds, and the lifetime must be shortened by the allowance. That takes up to 1.5 s of SEPA's 7 |
| Count the lifetime from `created_s` | A clock may be 45 s slow, so offers of earlier releases would expire at once |
| Write the deadline into the unused values of `lifetime_ms` | No format changes, but a mistaken lifetime of a month becomes a date. No room is left for the lifetime, so a fast clock would lengthen the offer |
| Shorten the lifetime to the deadline when the offer is made | It misses the blackout. The history derives an offer's event from its request, so the event would state the wrong lifetime |
| **A wrapper with a date, which the offer's row keeps** | Chosen. Both bounds hold, so no wrong clock makes an offer last longer than before |

The row stays at 128 bytes, and one with no deadline has the leaf and the snapshot's bytes that it had. An answer compares one more number, in a row that it has read.

## Whose clock

An instant payment's time counts by its sender's clock, and the ledger has only its own date. The connector reads the newest header every few seconds, which shows at least how far that date is ahead, and adds that lead to the deadline.
Nothing shows cheaply that the date is behind. The deadline is then late by the difference, and the lifetime is the bound, as under rules 4.

## The cost

An offer that was delayed, and is never answered, expires that much after its deadline, so its payer's stream hears of the end late. The request takes nine more bytes, and goes through the general decoder. A verifier from before 0.5.0 cannot check the receipt of the offer itself, but can that of its acceptance.
