# F4: A machine that cannot write its closing is open after a restart

**Status:** fixed.

## How it showed

An old machine whose own directory was read-only joined a closed cluster of seven, and closed itself. It was restarted while three others were down. It then served for good, and a key whose revocation was lost paid.

## Cause

The fix for [D1](D1-old-machine-is-not-closed.md) only logs a warning if it cannot write `closed-to-members`. A restart with a boot marker needs only three peers, and three closed ones are no majority.

## Fix

The replica stops with 74 and names the file. That happens before it is trusted, so its next start needs a roll call again.

## Test

`check/cases/joiner_that_cannot_write_opens_again.py`.
