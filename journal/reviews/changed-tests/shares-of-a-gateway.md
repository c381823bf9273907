# Tests changed for the shares of a gateway, and for the port's fuzz target

| Test | Change | Why |
|---|---|---|
| `no_member_gets_more_memory_than_it_leaves_free`, now `members_that_flood_get_ever_less_memory_and_leave_some_free` | Three members that flood in turn get exactly 16, 7 and 5 of 32 batches, where they got 16, 8 and 4. A fourth must still get in, and all must still come back. | [The rule has changed](../../decisions/shares-of-a-gateway.md): a quarter is now a reserve. |
| `offer` in `crates/cli/tests/api/live_feeds.rs` | It again demands a credit that covers its message. It pings until it has one, where the first form demanded it of the first pong. | `676a5927` had removed that demand without a page. |
| The fuzz target `api` | Unchanged, but its replica now has a client port. The seeds of `Submit` and `Feed` that the same commit removed are in the new target `port`. | [K38](../../bugs/tests/new-parsers-had-no-fuzz-target.md). |
| The planted bugs `no-memory-bound`, `no-credit-bound` and `room-ignores-weight` | The same bugs, on the lines as they now read. | Those lines were rewritten. |
| `fuzz/run` | The target `port` may take 30 s for an input, where the others have 10. The debug assertions of `h2` are off, and Kestrel's own stay on. | That target waits on real sockets. `fuzz/Cargo.toml` has the reason for `h2`. |
