# K35: Wrong clocks carried the date ahead with no confirmation

**Status:** fixed. A restore or a migration [confirms no date](../../decisions/dates-and-lone-clocks.md), and a first start gets a day.

## How it showed

A review of memory and time found it by reading. A test of the known issues then dated payments 200 days ahead through `restore`, `migrate` and a first start, and over a week ahead by steps of 23 hours.

## Cause

`restore` and `migrate` confirmed a date by the very clocks that a confirmation is meant to check. A new ledger took any date. Each step was measured from the one before.

## Fix

- `restore` and `migrate` confirm a date only within a week of the last block. Beyond that, the operator runs `kestrel date confirm`.
- `init` writes its date to `created-at` in each replica's directory. A first date that is over a week later needs a confirmation. The file never sets the date, so a wrong clock at `init` costs a confirmation at most.
- A replica measures the clocks against the first date that it followed, carried forward on its monotonic clock. A confirmation begins that count again.

## What was tried or ruled out

| Option | Outcome |
|---|---|
| `restore` and `migrate` confirm nothing | Built and withdrawn. Last weekend's backup is the ordinary disaster, and the documented steps of 0.2.0 then ended in a cluster that took no payments. |
| The ledger adds up all jumps | Not built. It cannot tell a step across a restart from a blackout, so a cluster that is stopped every night would need a confirmation every other day. |
| The genesis confirms the date of `init` | Not built. That would also allow a later jump to this date, on one machine's word. |

## Cost

After over a week, a restore, a migration and a first start each take one more command.

## Still open

Nothing in a backup tells an age of five days from a clock that is five days ahead. `restore_confirms_a_date_that_is_days_ahead.py` is expected to fail.
A `restore` that confirms no date was built again. That case then held, but in `long_blackout_misdates_payments.py` the cluster that was restored from a backup of three days before did not serve.
The two give the command a backup and clocks that are days later, and demand opposite answers.
A replica that restarts allows another day, and the others follow it. A ledger that 0.2.0 created and never started takes any first date.

## Test

`wrong_clocks_carry_the_date_ahead_unconfirmed.py`, `migration_by_a_wrong_clock_carries_the_date_ahead.py`, `steps_of_wrong_clocks_add_up_unconfirmed.py` and `wrong_clocks_give_a_new_ledger_its_date.py`.

## A second reading of the argument

It shows only that the command cannot tell. Demanding `date confirm` after every restore is possible. It was left out because the documented commands of 0.2.0 would then fail as typed.
