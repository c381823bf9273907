# L8: Copies of the history decayed while `kestrel status` said healthy

**Status:** fixed.

## How it showed

One bit of an old block flipped on four replicas in turn, and the cluster was healthy after each. The loss of the other three disks then lost a payment's
outcome. A sector that gave EIO was never mended or counted, even after members had run into it.

## Cause

Nothing read a sealed file unless a member asked for a block in it. A read that the operating system refused was taken for a passing state, for ever.

## Fix

The archive worker rereads every block in turn, a MiB at a tick, and rests for a minute between passes. Each life begins at a random block. What fails its
checksum becomes a gap, which peers fill.

A file whose reads fail counts as a missing block at once, so the cluster is not healthy. The worker reads it page by page, and again ten seconds later.
If the same pages fail, it rebuilds the index, or copies the readable pages and keeps the old file as `unreadable-history-*`. If no page can be read, it
suspects the device, changes nothing, and goes on trying.

## Test

`a_block_that_nobody_reads_is_mended_all_the_same`, `a_bad_sector_counts_as_missing_until_it_is_mended` and `reads_that_fail_for_a_while_cost_no_block`.

## Review

The first fix could itself lose the last copy of sound blocks: when read errors passed after more than ten seconds, when different pages failed, and when a crash
fell between its two renames. It could also fill a nearly full disk. Now the kept file is tried again every 30 seconds while the history has a gap, a start finishes
an interrupted replacement, and nothing is replaced without room for it. While a kept file may fill a gap, the replica does not give it up on its peers' word, and tells no peer that it lacks those blocks. The tests are
`sectors::` in `crates/node/tests/workers`, and `blocks_in_a_file_that_cannot_be_read_for_a_while_are_not_given_up`.

## Three later forms

- **A bad sector in what a start must read stopped it.** A start cannot wait ten seconds, so it now goes by three failures in a row. It makes an index again, replaces a file of blocks as above, takes the manifest or the
  floor from the other of the two, and leaves a tail for the next start. A repair that meets a bad sector does the same. The tests are `no_bad_sector_of_the_history_stops_a_start_or_costs_a_block_for_good` and
  `a_bad_sector_does_not_stop_the_repair_of_other_damage_in_its_file`.
- **A kept file filled a gap only from its top,** so one page that stayed bad stranded the blocks below it. The filling now starts again at each certificate, if that is of the same timeline as the block above the gap.
  The tests are `blocks_below_a_sector_that_stays_bad_come_back_too` and `a_certificate_in_a_kept_file_proves_nothing_across_a_recovery`.
- **Any kept file held every gap open.** It now counts only for the heights that it may hold: those that can be read in it, and 34 more on either side for each bad page. The tests are
  `an_unrelated_kept_file_does_not_keep_a_gap_open` and `a_kept_file_counts_only_for_the_heights_that_it_may_hold`.

## Cost

Up to about 10 MiB a second of reading on each replica, on the thread that appends. The effect on latency was not measured. At that pace a terabyte of large
blocks takes a little over a day, and decay can go unseen for that long. Pages that the kernel has cached are checked as cached.

A start still exits with 74 in three cases, on purpose, and changes no file of blocks: if no page of a longer file can be read, if the disk has no room for the copy, or if the log has lost records too. In the last the history
may hold the only copy of the newest blocks, and to start without them would let a recovery give them up (`a_disk_that_has_lost_its_log_gives_up_no_block_for_a_bad_sector`).

For the same reason it exits if the machine has rebooted and the bad sector could hide blocks beyond the log's end ([V1](V1-read-error-hides-the-newest-blocks.md) and [R8](R8-bad-sector-in-a-file-filled-downwards.md)).
