# The next observer got the key that an order had removed

**Status:** fixed.

## How it showed

An independent test of the operator's tools removed an observer by an order, and ran `observer add` before the documented repeat of `observer remove`. The removed key was admitted again.

## Cause

`observer add` takes any key that it finds under a free id for that of its own earlier run. Only the repeat of the removal deletes that file.

## Fix

It refuses a key that the profile lists for an observer which the ledger lacks, and says to finish the removal.

An independent test of that removed two observers. The first repeat took both out of the profile, but only one's key away. Now a removal takes the key of every observer that it drops from the profile: `second_of_two_removed_observers_keeps_its_key.py`.
Doing so at every change deleted a sound key after a recovery: `readmitting_one_lost_observer_bans_the_other.py`. So another kind of change, if it comes before the repeat, still hides a removed key from this check.

## Test

`check/cases/next_observer_gets_the_key_that_an_order_removed.py`.

## Cost

An observer whose admission a recovery has lost needs a new key, unless it is admitted with `--replica-key` before any removal.
