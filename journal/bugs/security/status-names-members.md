# The status page named the members that send no `since`

**Status:** fixed.

The outside check found this, and no release had it. Each replica's report listed those members, so that `kestrel status` could name them. But `/status` shows the reports to anyone, with no key.

That page now says only whether there are any. `kestrel floor`, which has the operator's key, names them. The fix costs nothing.

The tests are the outside check's rule on doors, and `ids_with_since_are_paid_past_retention.py`.
