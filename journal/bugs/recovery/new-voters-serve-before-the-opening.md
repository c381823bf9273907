# New voters served members before a recovery was opened

**Status:** fixed.

## How it showed

An independent test of the known bugs recovered from a log that ended in the promotion of two observers. A member made 12 to 25 payments through them before `kestrel open`.

## Cause

`recover` closed the voters that it knew, and the new ones only after the change had become final. An observer was never closed. It only lacked the voters' word, which it no longer needs once it votes.

## Fix

A voter tells its observers at once that it is closed, and first thing on a new link. An observer closes itself durably while any voter is closed, unless most serve their members. The command could not do this itself: it may lack an observer's key, and an observer may be down.

## Test

`check/cases/new_voters_serve_members_before_the_recovery_is_opened.py`.

## Cost

No message changes. An observer of 0.2.0 is still closed only afterwards.
