# A roster that skipped an epoch got no answer

**Status:** fixed.

An independent test of [the gateway's check of rosters](raw-roster-is-unchecked.md) found this, and no release had it. Every gateway of a healthy cluster answered `stalled`, since it could not tell a wrong epoch from its own lag.

If the roster names the gateway's own as its previous one, no lag explains the skip, and execution is sure to refuse it. The gateway now lets it through, which costs nothing.
A roster with both a wrong epoch and a wrong `previous` is still `stalled`.

The test is `roster_of_a_wrong_epoch_is_stalled_for_ever.py`.
