# An acceptance that was refused paid after all

**Status:** partly fixed. It remains for a repeat from another process.

## How it showed

Independent tests of the clients and of a record under faults sent an acceptance just before its offer was made. It was refused as `unknown_offer`, and then paid. It took a dead leader, or a slow line and a failover.

## Cause

No block records `unknown_offer`, so it stops no other copy of the answer. The gateway had sent the new leader one, or the client had left one with its first gateway.

## Fix

The gateway notes the last term to which it has sent each batch. If a block of an earlier term answers the batch, or the batch was renumbered, it says `history_missing` in place of `unknown_offer`. Every released client sends that again.

Both clients remember the offers whose answers may have a copy under way, and report `unknown_offer` as unknown until the offer has ended. A flag on the call would not do, since the application's next call would be refused while the first copy still travelled.
The Python client also reports a retry that is invalid or not permitted as unknown, as the Rust client does.

Two options were rejected without being built. Recording the refusal would keep the payee from accepting the offer once it is made. Making it never final would have released clients retry a wrong id until their deadline.

A caller that was told *unknown*, and repeats the answer over HTTP or from another process, can still get `unknown_offer` while its first attempt is under way. Only that caller knows of both.

No replica can close that gap. In one history, the first attempt is delayed, the repeat is refused, the offer is made, and the first attempt arrives. In another, the first attempt is refused, the offer is made, and the payee accepts it.
An answer has no number, so the replicas get the same bytes at the same times in both. The second must pay, and so the first does. It would take a new field that ties an answer to the offer that its sender has seen.

## Test

[`refused_acceptance_pays_after_a_failover.py`](../../../check/cases/refused_acceptance_pays_after_a_failover.py), [`refused_acceptance_pays_a_later_offer.py`](../../../check/cases/refused_acceptance_pays_a_later_offer.py), `an_offer_is_not_called_unknown_while_another_copy_may_answer_it` and `an_answer_with_a_stray_copy_is_never_refused_for_want_of_an_offer`.

## Cost

After a failover, an answer to an offer that is never made stays unknown for the life of its client.

## A second reading of the argument

The bytes are the same only with bearer keys. A signed attempt that was delayed has an earlier expiry, though so has one from a slow clock.
The command could also exit with 5 for every `unknown_offer`, at the price of calling a mistyped id unknown. Neither was attempted.
