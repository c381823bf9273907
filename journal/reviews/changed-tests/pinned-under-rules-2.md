# Seeds and stored bytes that were pinned under rules 2 stay under them

A new ledger begins with rules 3, and each header names its rules. That changes the bytes of a default header, and the course of every seed.

- The two tests `the_format_is_pinned` now name rules 2 in their headers, and keep their digests.
- Seed 2192803 no longer stalled under rules 3, although nothing had fixed it, and 3,000 other dice for its scenario did not either. It and seed 2077487 now run under rules 2, where they fail as before.
- Five more seeds that were known to fail are now named in tests. A sixth, `restored-memory` 1007247, stopped failing once payment ids past retention were refused. That fixed nothing of its bug, which seed 1007242 still shows.

## The second reading

The digests, the seeds and the expected failures are unchanged, so these are as strict. All other seeds now run under rules 3, and none activates rules 3 on a ledger of rules 2.
