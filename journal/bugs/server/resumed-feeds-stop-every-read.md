# Feeds that resumed together, or two old statements, stopped every read of the history

**Status:** fixed.

## How it showed

In a check under overload, 900 feeds resumed after 30 s, delivered nothing for a minute, and made a bystander's statement fail. In a check of the archive, two members' old statements kept a third's recent one waiting for 20 s.

## Cause

A page ended by its requests, so it could read 170 MB or make 1,000 fetches from a bucket. All reads waited in one queue for four threads, and ran even if the caller had gone. A feed was silent while it waited, so its client left and queued another read.

## Fix

[A read ends by its cost, members take turns, and the archive has its own threads](../../decisions/shares-of-a-gateway.md). A read whose caller has gone leaves the queue, and a feed that waits sends empty pages.

## Test

`crates/store/tests/history/pages.rs`, and the tests in `crates/edge/src/service/readers.rs`. The script `old_statements_of_two_members_stall_every_reader` is not among the cases, nor is `feeds_that_resume_together_stop_every_read_of_the_history`, since both judge by a clock. In them the bystander now waits under 0.1 s, and up to 0.15 s.

## Cost

A statement from a slow bucket comes in more pages: 32 entries each at 40 ms a fetch, if each is in a block of its own.
