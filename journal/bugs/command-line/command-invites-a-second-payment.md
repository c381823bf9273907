# A command spoke of a settled payment as if nothing had been sent

**Status:** fixed.

## How it showed

Independent tests of the clients, the guards and the known bugs found six ways in which a command led its user to pay again.

| What happened | Case |
|---|---|
| A transfer settled, its answer was lost, and the operator began to require signatures. The retry was not permitted, and the command exited with 1. So did an order that raised its own threshold. | [`settled_transfer_exits_as_not_permitted.py`](../../../check/cases/settled_transfer_exits_as_not_permitted.py), [`settled_request_is_reported_as_forbidden.py`](../../../check/cases/settled_request_is_reported_as_forbidden.py) |
| A settled `hold confirm --id` was repeated with a number too, and said "nothing was sent". | [`settled_confirmation_is_repeated_as_nothing_was_sent.py`](../../../check/cases/settled_confirmation_is_repeated_as_nothing_was_sent.py) |
| The floor had passed a payment, but not its return. `payment` and `received` said that there was no such payment. | [`settled_payment_is_called_unsent_past_retention.py`](../../../check/cases/settled_payment_is_called_unsent_past_retention.py) |
| A transfer, offer or return was killed after the sending. The same command then paid a second time. | [`killed_command_pays_again.py`](../../../check/cases/killed_command_pays_again.py) |
| `offer make` was repeated with the options that it had printed, and was called invalid, although the offer stood. | [`offer_is_not_repeated_by_its_printed_number.py`](../../../check/cases/offer_is_not_repeated_by_its_printed_number.py) |
| A colleague repeated an issue that had no name. | See [W16](W16-funding-run-again.md). |

## Cause

The end of one attempt, or of one partial lookup, was reported as the end of the request. And a number and an id that the command had drawn itself either died with it or were only half printed.

## Fix

- The Rust client remembers whether a copy of a request has already left. If so, `Invalid` and `Forbidden` become `Unknown`, with `Obstacle::RepeatFailed`.
- A command that is given an id or a number and is turned away looks up what the ledger has recorded, by the id first, and reports that. `order submit` does the same.
- `payment` and `received` give `TooOld` if they find no match and the search did not reach the start of the history.
- A transfer, offer or return without a name records its number and id on the machine before it is sent. Until it has shown an outcome, an equal command sends nothing, and prints the options that finish the first.
  One that is still running does not count, since scripts make equal payments side by side.
- A payment always prints its id. An offer or a return that is given only a number makes its id from that number.

The other option was to demand a name of every transfer, which would break every script that pays without one. The record belongs to one user on one machine, so a repeat from elsewhere still needs `--id`.

## Test

The cases above, `a_payment_that_is_run_again_after_an_unknown_outcome_is_paid_once` and `a_payment_is_too_old_although_its_return_is_retained`. [Some tests changed](../../reviews/changed-tests/unfinished-commands.md).

## Cost

Each payment command without a name syncs a directory. A script that ignores an unknown outcome and makes an equal payment now gets exit code 1. Deleting the state directory is no longer always safe.
