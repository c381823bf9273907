# A bad release whose last block has a snapshot

`what_a_majority_certified_on_a_bad_release_stands_and_that_release_goes_on` failed in one of two runs of CI. It expects every replica to object when it starts on the sound release.

The replica's log shows why one did not: `saved a snapshot height=20`, and then `booted snapshot=20 height=20`. Its last block had a snapshot, so the start had nothing to replay.
The check at a new binary's first start used to execute older blocks too. That check [is deleted](wrong-results-move-to-the-archiver.md), and the archiver now finds a wrong result below a snapshot.
So the test still relied on that check whenever no payment followed the last snapshot.

The test now makes its first and its last payment just after a snapshot's height. Its assertions, limits and interval between snapshots are unchanged, and the loaded cases make one more payment.
It passed 12 runs, four at a time, beside a run of CI.
