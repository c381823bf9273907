# A review of the last repairs

The fixes for L1, L5, L6, L7, L9, L12 and S4 were each reviewed once and then repaired. This review attacked those repairs, at 47b0503.
Z1 to Z5 each came with a test that is expected to fail.

| | Finding | It needs | Cause | Seen on | Test |
|---|---|---|---|---|---|
| Z1, [L6](bug-L6-replaced-replica.md) | **The log forks.** Two processes of one replica take the same generation, and both stay trusted | Their recovery rounds overlap, each is cut off within a short window, and a partition follows | A round's generation is made of the highest term alone | Five replicas in one process | `two_processes_whose_rounds_overlap_…` |
| Z2, [S4](bug-S4-kernel-memory.md) | Strangers pinned 225 MiB of the kernel's memory in 50 s, and it was still growing. The bound is 128 | No key, and 340 connections a second | A closed socket may keep 16 KiB for a minute, and nothing counts such sockets | A real process | `strangers_leave_nothing_with_the_kernel_…` |
| Z3, [L9](bug-L9-too-old-while-keepers-are-down.md) | A statement with no start leaves out payments that are retained, and does not say so. Its balances add up | Unequal retentions, and the keepers out of touch | It begins at what the replicas in touch keep, and a page does not name its start | Seven processes | `a_statement_with_no_start_leaves_out_nothing_…` |
| Z4, L9 | `backup --accept-missing` leaves out blocks that a running replica holds. It does say that it is not whole | Three different retentions, and the longest down | Whichever replica answers skips to the start of its own history | Seven processes | `a_backup_that_accepts_missing_blocks_…` |
| Z5, [L12](bug-L12-read-error-at-a-peer.md) | A replica gives up history that a silent peer holds | It is cut off while two peers are rebuilt in turn | A peer's refusal still counts after that peer's disk was replaced | Three archive workers | `history_is_not_given_up_on_the_word_of_a_disk_…` |
| Z6, [T9](bug-T9-schemathesis-threads.md) | The Schemathesis test can fail although every response is right | Other draws than today's | Its generator discards most of its drafts of a batch, and Hypothesis gives up at 50 | A real process | None |

## What held

- **L6.** 4,150 random schedules of partitions between five replicas and a second process of one of them gave no fork and no stall. They did not find Z1 either.
- **L1**, by reading. The salts come from each process's own randomness, or from a restore's or a salvage's. What a start takes from the history is checked against a chain of headers.
- **L5**, by reading. Being current rests only on the replica's own clock and on heartbeats that name one of its own, and no call reaches a barrier that is not charged or paced.
- **L7**, by reading. No way was found to convict a sound disk, or to hide a cut that leaves a signature behind.

The repairs to L4, L8, H1, S3, W3 and W7 were not attacked, and no fix was undone to see its test fail.

## The change to the Schemathesis test

**It is as strict as before.** Its settings are the same as at 34ee6a8, with the same seed, four workers, examples and checks. The hook only takes a lock around `ast.parse`, and is
loaded. It is needed: both runs without it met the `SystemError`, and none of 17 with it did.

Z6 does not come from the hook. Started as CI starts it, the test passed 15 times of 15. Started through `python -c`, it failed Hypothesis's health check `filter_too_much` on
`POST /v1/batches` in all three runs that reached the operator's key, one of them without the hook. Why that changes the draws is not known. That operation's fuzzing alone failed the same check on one
of six other seeds. So a change to the OpenAPI document, or a new release of Hypothesis, which is not pinned, may fail CI.
