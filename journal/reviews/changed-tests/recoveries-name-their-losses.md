# Recoveries name what they give up

A second reader found these as strict, but for two. The case of the disk that slept repeated its payment before it read the balance, and now reads it first. And no test checks the warning of a cut under rules 2 any more.

`recover` now [refuses to give up what an archive holds](../../bugs/recovery/recover-gives-up-archived-blocks.md). These tests do that on purpose in their set-up, and now add `--without-archive`. Their checks are unchanged.

- `archive_reads_another_timeline_than_was_named.py`
- `archiver_sleeps_through_a_quick_recovery.py`
- `floor_passes_blocks_below_the_archives_start.py`
- `recover_gives_up_what_an_observer_holds.py`, in its last step
- `scrub_leaves_out_blocks_that_a_recovery_gave_up.py`
- `crates/cli/tests/archive/timelines.rs`

`recover_gives_up_what_an_observer_holds.py --archive` demands more: the refusal names the height, and each new option works.

`revoked_keys.rs` expected `--cut` to lose the honest payment that follows a theft. It now demands that this is kept, and that sending it again pays nothing more.

`recover_refuses_a_disk_that_slept_through_a_change.py` demanded that `recover` itself go on. It now also accepts the advice to restore the disk, follows it, and demands the same balance after a retry of the payment.

`recover_settles_a_revoked_keys_payment.py` has a new option for the case that still fails. Without that, it is unchanged.
