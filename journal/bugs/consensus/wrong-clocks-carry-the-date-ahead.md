# K35: Wrong clocks carried the date ahead with no confirmation

**Status:** partly fixed. A restart forgets the steps that the clocks have made.

## How it showed

A review of memory and time found it by reading. A test of the known issues then dated payments 200 days ahead through `restore`, `migrate` and a first start, and over a week ahead by steps of 23 hours.

## Cause

`restore` and `migrate` confirmed a date by the very clocks that a confirmation is meant to check. A new ledger took any date. Each step was measured from the one before.

## Fix

- `restore` and `migrate` confirm nothing. If the last block is over a day old, the operator runs `kestrel date confirm`, as after any blackout of that length.
- `init` writes its date to `created-at` in each replica's directory. A first date that is over a day later needs a confirmation. The file never sets the date, so a wrong clock at `init` costs a confirmation at most.
- A replica measures the clocks against the first date that it followed, carried forward on its monotonic clock. A confirmation begins that count again.

## What was tried or ruled out

| Option | Outcome |
|---|---|
| The ledger adds up all jumps | Not built. It cannot tell a step across a restart from a blackout, so a cluster that is stopped every night would need a confirmation every other day. |
| The genesis confirms the date of `init` | Not built. That would also allow a later jump to this date, on one machine's word. |

## Cost

A restore of an old backup, a migration of an idle ledger and a late first start each take one more command.

## Still open

A replica that restarts allows another day, and the others follow it. A ledger that 0.2.0 created and never started takes any first date.

## Test

`wrong_clocks_carry_the_date_ahead_unconfirmed.py`, `migration_by_a_wrong_clock_carries_the_date_ahead.py`, `steps_of_wrong_clocks_add_up_unconfirmed.py` and `wrong_clocks_give_a_new_ledger_its_date.py`.
[One test was changed](../../reviews/changed-tests/restore-confirms-no-date.md).
