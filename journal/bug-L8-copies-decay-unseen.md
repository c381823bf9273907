# L8: Copies of the history decayed while `kestrel status` said healthy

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
an interrupted replacement, and nothing is replaced without room for it. While a kept file exists, the replica gives up no gap on its peers' word. The tests are
`sectors::` in `crates/node/tests/workers`, and `blocks_in_a_file_that_cannot_be_read_for_a_while_are_not_given_up`.

## Cost

Up to about 10 MiB a second of reading on each replica, on the thread that appends. The effect on latency was not measured. At that pace a terabyte of large
blocks takes a little over a day, and decay can go unseen for that long. Pages that the kernel has cached are checked as cached.

## Still open

A bad sector in what a start must read stops it with 74: the head of an index, the last frame of a sealed file, or an unsealed segment. Nothing is lost, but the
operator must rebuild that replica or copy its disk. A start cannot tell whether such an error will pass. The expected failure is
`a_bad_sector_at_the_head_of_an_index_does_not_stop_a_start`.

A kept file fills a gap only from its top. If one page stays bad and no peer has its blocks, those in the pages below it that failed with it stay in the kept file,
although they can be read again. The expected failure is `blocks_below_a_sector_that_stays_bad_come_back_too`.

While an `unreadable-*` file is kept, the replica gives up no gap and tells no peer that it lacks a block, since that file may yet be read
(`a_peer_gives_up_nothing_on_the_word_of_one_whose_file_cannot_be_read_for_a_while` and `a_peer_gives_up_nothing_for_a_hole_that_an_unreadable_file_may_fill`). So even an unrelated one keeps open a gap that every peer has let expire, here or at a peer, until the
operator deletes it. Nor does a peer learn meanwhile of the blocks that this replica holds below a hole. Nothing is lost. The expected failure is `an_unrelated_kept_file_does_not_keep_a_gap_open`.
