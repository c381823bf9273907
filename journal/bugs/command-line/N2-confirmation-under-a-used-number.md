# N2: `hold confirm` under a used number said "settled" of another hold

**Status:** fixed.

## How it showed

`kestrel hold confirm 7 --amount 5` paid 5 of a hold of 800. A new hold 7 was made, and `kestrel hold confirm 7` was run under the same number. It printed the first answer and
exited with 0, and the new hold stayed open and unpaid.

## Cause

A repeat cannot read the hold that its first run ended, so the command copies the accounts and the amount from the recorded request. Without `--amount`, every confirmation of that id
therefore looked like a repeat. The request does not say whether it was for all of its hold, and the ledger's state keeps nothing of a hold that has ended.

## Fix

The history does keep it. A command without `--amount` that finds its number used reads the member's feed backwards from the recorded confirmation, to the hold that this ended.
If that hold was confirmed in full, the command is a repeat. If only in part, it is a conflict, whether or not a later hold is open.

The search ends at retention, and the command then [says that it cannot tell](U6-confirmation-guessed.md).

`hold release` fills nothing in. `member keys add` is the only other command that does, and it already sends the recorded request only for the same member and key.

## Test

`a_confirmation_of_a_new_hold_under_a_used_number_is_a_conflict` and `all_of_a_hold_is_a_repeat_of_just_those_confirmations_that_paid_all_of_theirs`, in `crates/cli/tests/client/repeats.rs`.

## Cost

A repeat without `--amount` reads the member's feed for as long as the hold was open.

## What no command can tell

The very same command under the very same number is a repeat, even if its user has a later hold in mind, just as an equal transfer is. The arguments and the ledger are the same for
both users, and the one who repeats must get the first answer: `a_command_that_is_repeated_under_the_number_it_printed_changes_nothing` demands that with a later hold open.
`hold confirm` adds a note that the later hold is unpaid.
