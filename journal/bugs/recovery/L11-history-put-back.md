# L11: A history file of another timeline, or of the cluster before a restore, was taken

**Status:** fixed.

## How it showed

A file of a timeline that had been given up was put back on one replica. Its feed then showed 1,024 payments that were never made, and a replica that was
rebuilt from it exited with 65. A sealed file from before a restore was taken too, and its receipts no longer verified.

## Cause

A start judged a file by the term and height of its last block. A deposed leader's blocks rank below the branch point, even if only the other timeline made
them final. And a restore keeps the old headers, so only the signatures told the old cluster's files apart, and those were checked in one file.

## Fix

- Each file of blocks names the cluster that wrote it, and a start refuses another's.
- A segment's index holds the hashes at its two ends. A start refuses two files that disagree about a block, and names both. It reads files that overlap.
- After a recovery, a file from another data directory is refused if its last block has no certificate and no child on the disk.
- When a gap is filled, a block below it that the proven chain does not name is set aside and fetched again.
- A skip index from another data directory is dropped and made again.
- A file from a *copy* of the same directory, or from another replica of a restored cluster, has the right salt. If it ends below a gap, it looks like that of an honest disk which
  has lost a block. So after a recovery a start *withholds* the blocks at the end of each run that nothing proves: no certificate, no child, and no later block of the same term that is known to be on the chain.
  They wait in a `tail-*` file, and come back once the chain above them names them. A skip index that ends at a block of another term than the one held is dropped.

## Test

`strangers::` in `crates/node/tests/workers`, from `a_file_that_ends_among_a_deposed_leaders_blocks_is_refused` on. `a_file_from_a_copy_of_the_same_directory_shows_no_false_block` shows the withholding.

## Review

A file with the directory's own salt kept its false blocks even where the log held the true ones, because appending skipped any height that was held. It now compares
the headers, also with the parent's, and drops the false block. The tests are `a_false_block_gives_way_…`. A bad sector at the head of a sealed file, which this fix
made a start read, no longer stops it.

## Cost

A start makes one more small read for each segment, and reads the blocks that it replays, and a replica keeps 72 more bytes of memory for each. The heads of indexes have a new format.
After a recovery, an honest replica that has lost a block answers `history_missing` for the few blocks below it that only that block proved, if they are the last of their term, until a peer has
supplied it. If no peer has it, they stay in their file and are not served.
