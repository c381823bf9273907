# U6: `hold confirm` guessed when its search of the feed gave up

**Status:** fixed.

## How it showed

A member made 1.2 million transfers while a hold was open. A true repeat of `hold confirm` then exited with 4, "conflict". A confirmation of all of a hold, under a number that had paid 5 of 800, exited with 0.

## Cause

The repair to [N2](N2-confirmation-under-a-used-number.md) searches the feed for the hold's amount. It gave up after 1,024 pages, or at retention, and then went by whether a later hold was open.

## Fix

The search has no limit but retention. There the command exits with 5, as `too_old`. Its note says what the number confirmed, and which `--amount` repeats that.

## Test

`hold_confirm_guesses_on_a_busy_feed.py` and `hold_confirm_guesses_past_retention.py` in `check/cases`.

## Cost

A repeat without `--amount` reads all that the member sent and received while the hold was open. The review measured 0.6 s for a million transfers. Ctrl-C ends it as not yet known.
