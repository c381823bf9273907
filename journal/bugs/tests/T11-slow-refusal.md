# T11: two tests gave a replica a fixed time to refuse its files

**Status:** fixed.

## How it showed

`left_out_history_is_not_served_once_the_log_has_moved_on` failed once on four crowded cores. The replica rightly exited with 78, but 2.4 s after it was started.

## Cause

The test was wrong. A replica may either refuse the files or serve the right history, and the test chose between the two by looking once, after 2 s. It took a replica that was still starting for one that would serve.
`the_old_clusters_history_does_not_replace_that_of_the_restored_one` did the same after 5 s.

## Fix

After the same pause, both tests wait until each replica has answered or ended. One that ends must now do so with 78. The admin port opens only after the start's checks, so a replica that has answered is still held to the right history.

## Test

The two tests themselves. With a replica stopped for the length of the pause, both failed before the change, and pass with it.

## Cost

None.

## Neither test guarded the refusal

We then made the start ignore the result of `Lineage::check`. The first test still passed, because the scrub mends the history before the test reads it. The second failed only when its client gave up on a statement, after 120 s.

The guide promises that such a replica exits with 78, names the file and leaves it as it is. Both tests now demand just that, through `assert_refuses_history`. With the check ignored they fail within 8 s, and say that the replica
runs with the history of another timeline or cluster. With the check they passed 24 of 24 runs, half of them four at a time on one core.
