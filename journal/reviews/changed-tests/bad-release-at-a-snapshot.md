# A bad release whose last block has a snapshot

`what_a_majority_certified_on_a_bad_release_stands_and_that_release_goes_on` failed in one of two runs of CI. It expects every replica to object when it starts on the sound release.

The replica's log shows why one did not: `saved a snapshot height=20`, and then `booted snapshot=20 height=20`. Its last block had a snapshot, so the start had nothing to replay.
The check at a new binary's first start used to execute older blocks too. That check [is deleted](wrong-results-move-to-the-archiver.md), and the archiver now finds a wrong result below a snapshot.
So the test still relied on that check whenever no payment followed the last snapshot.

The test now makes its first and its last payment just after a snapshot's height. Its assertions, limits and interval between snapshots are unchanged, and the loaded cases make one more payment.
It passed 12 runs, four at a time, beside a run of CI.

## A second reader's verdict

By reading alone: the cause is right, and the test is as strict above the snapshot. Below it there is no fork, since snapshots are certified, and
`what_a_faulty_release_hashed_is_found_after_its_rollback` shows that the archiver finds the result. The reader asked for a deadline on the reads and an assertion of the margin, and both were added.
One older weakness remains: the test searches the log of all a replica's lives, so the first restart's message also satisfies the check of the second.
