# L11: A history file of another timeline, or of the cluster before a restore, was taken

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
- When a gap is filled, a block below it that the proven chain does not name is set aside and fetched again. That covers a file from a copy of the
  same directory, whose last blocks are shown until the gap above them is filled.
- A skip index from another data directory is dropped and made again.

## Test

The last five tests in `crates/node/tests/workers/strangers.rs`.

## Cost

A start makes one more small read for each segment, and a replica keeps 72 more bytes of memory for each. The heads of indexes have a new format.
