# L1: A member planted a block in its own requests, and the cluster executed it

**Status:** fixed.

## How it showed

A member sent refused requests whose bytes formed a frame of the history. After a power cut that lost one unsynced page, a start read on into
those bytes and copied the block into its log, and 99,000,000 moved from another member's account. Plain references could keep four replicas
from starting. One flipped bit in a frame's length deleted the rest of its file, and one in an index led to a planted block.

## Cause

Every frame had the same salt, and a reader stepped over a bad frame by the length that it found there. A start then trusted any block that
passed its checksum, and so did a replica that served a peer.

## Fix

- Each frame begins with a tag, which is a secret 64-bit salt plus the frame's offset, and which is the key of its checksum. After damage the reader
  searches for the next sound frame. The salt is in the file's head, in its first block and in the manifest, and any one of those is enough.
- Bytes that give no block are kept in `cut-from-history-*`, unless they are all zeros or the disk is full.
- A block enters the log, or goes to a peer, only if it matches its header and the block above it names it. A block that does not match its header
  is dropped and fetched again.
- A sound log takes blocks only up to a certificate whose signatures verify. A disk that has lost part of its log also takes the linked blocks
  after the last certificate, since it may hold their last copies. Only the salt protects those.
- Each offset in an index has a checksum.

The other framings are not searched. A backup's blocks and a snapshot's draft are read in order and end at the first bad frame, a tail is one frame,
and what they hold is checked against a certified header.

## Test

`forged::` in `crates/node/tests/workers`, and `damage::` in `crates/store/tests/history`, which flips every bit of a file in turn.

## Review

A reviewer moved the same money by another route. A CRC is linear, so a member can fill a page with bytes whose loss leaves the checksum unchanged,
whatever the salt. A torn write of the log then passed, and what followed the zeros was read as another member's batch. The log's writes, the history's
blocks and the pieces of them that lookups read now have a keyed BLAKE3 for their checksum, and `cut-log-end` has a hash. The tests are
`a_member_cannot_hide_the_loss_of_its_bytes_…`.

## Cost

The history's format is version 2 and the log's is 4, and a start refuses older files by name. Both are hashed with BLAKE3 in place of CRC32. A block takes 12 more bytes, and finding one in a sealed segment takes one
more read. A replica that serves blocks to a peer now decodes and hashes them on its archive thread. That was not measured.
