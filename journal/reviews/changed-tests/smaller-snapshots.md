# A test whose snapshot had become small enough to fit

**Status:** checked, in [the review of the verifier and block times](../review-of-the-verifier-and-times.md).

**Summary:** An account of this fixture now takes 5 bytes in a snapshot and not 11, so the fixture has 2.2 times as many accounts, and its snapshot is as large as before.

`a_seal_whose_snapshot_does_not_fit_stops_no_replica_and_is_asked_for_again_later` had 4,900 accounts and now has 10,750. Its disk, its ballast and its assertions are the same.
