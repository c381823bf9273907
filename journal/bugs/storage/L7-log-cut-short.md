# L7: A log that was cut short passed for sound

**Status:** fixed.

## How it showed

Three disks were wiped, and the log of a fourth was cut in half. That replica took itself for sound, the cluster went on without `kestrel recover`,
and 23 acknowledged payments were undone.

## Cause

A log that ends cleanly looks the same as one that was never longer. The disk had two pieces of evidence, and used neither. Its boot marker counted
more writes than the log held, but the count was compared only if the same life had written both. Its history held its own signatures of later blocks.

## Fix

A log that has the marker's generation and fewer writes went back, whichever life wrote it last. Without a marker, a start looks in the snapshots and in
the history beyond the log's end for the replica's own signature. A replica signs only what its log has synced, so one such signature proves the loss.

A log that is cut short after a reboot, with no such signature left on the disk, still cannot tell. It leaves no evidence.

## Test

`a_log_that_is_cut_back_into_an_earlier_life_went_back`, `its_own_signature_beyond_the_end_of_the_log_shows_that_a_disk_went_back`, and on real processes
`a_log_that_is_cut_short_counts_as_a_lost_disk`, which has the damage that d152fd8 had taken out of its test.

## Review

The first fix compared heights, and so missed a log that was cut back to a deposed leader's longer end. It now compares terms first, as an election
does. The test is `its_own_signature_of_a_later_term_shows_that_a_disk_went_back`.

## Cost

After a reboot a start reads the blocks that the history holds beyond the log, which are few.
