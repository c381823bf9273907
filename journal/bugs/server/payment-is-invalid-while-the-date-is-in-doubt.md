# A sound payment was invalid while the date was in doubt

**Status:** fixed.

## How it showed

After a blackout of three days, a payment that named the time of its instruction ended as `invalid` over HTTP, at the command line and in Python. The guarantees say that it waits.

## Cause

The gateway and both clients compared `since` with the newest block's date, and never asked whether that date was known.

## Fix

The gateway answers that the date is in doubt, and lets a search go on. The clients call a time invalid only if it is ahead of their own clock too, or if a gateway refuses a search since then. Otherwise they wait until their deadline, and the outcome is then not yet known.

The first fix went by the client's clock alone. A machine whose clock was an hour ahead then waited out its deadline, which `file_from_a_fast_clock_is_paid_twice.py` showed.

## Test

`payment_is_called_invalid_while_the_date_is_in_doubt.py`.
