# The next observer got the key that an order had removed

**Status:** fixed.

## How it showed

An independent test of the operator's tools removed an observer by an order, and ran `observer add` before the documented repeat of `observer remove`. The removed key was admitted again.

## Cause

`observer add` takes any key that it finds under a free id for that of its own earlier run. Only the repeat of the removal deletes that file.

## Fix

It refuses a key that the profile lists for an observer which the ledger lacks, and says to finish the removal.

An independent test of that removed two observers. The first repeat took both out of the profile, but only one's key away. Now every observer that leaves the profile in that way loses its key: `second_of_two_removed_observers_keeps_its_key.py`.

## Test

`check/cases/next_observer_gets_the_key_that_an_order_removed.py`.

## Cost

An observer whose admission a recovery has lost needs a new key, unless the very next change admits it with `--replica-key`.
