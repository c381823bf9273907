# S1: one connection grew a replica without bound

**Status:** fixed.

## How it showed

A member, even a suspended one, grew a replica by 10 MiB a second on one connection. It kept the connection's flow-control window shut and
cancelled its calls, or left unread the refusals of headers that were too long. A third way left 55 MiB behind on each idle connection.
The backstop acted 22 times and never closed the culprit.

## Cause

`h2` keeps a stream that has ended for as long as one of its queues names it, and its tables of streams and of unsent frames never shrink.
The port charged only for live calls. The backstop spared every member that weighed under 16 MiB, and a cost that no budget sees has no weight.

## Fix

At every poll, the port charges a connection's payer for the most streams that `h2` has held and the most chunks that it has queued.
Strangers are charged too. A connection for which `h2` holds over 32,768 streams is closed.

The backstop has a last step. Once the replica stays an eighth above its limit (and at least 128 MiB), it closes all connections of
members and strangers for a second, and again at each further 64th. It closes all at once, because closing the heaviest first would free
enough each time to let a light culprit go on growing. After a crowd of strangers the margin is up to 512 MiB, because the allocator keeps much of
their memory: with 128 MiB, a flood at the peer port had all members closed, and `strangers_at_the_peer_port_cannot_make_the_backstop_close_members` failed.

## Test

`leftovers::` in `crates/lab/tests/hard_bounds.rs` has one test for each of the three ways, on a real process.
`growth_that_goes_on_past_the_margin_closes_even_the_lightest_member` in `budget/backstop.rs` tests the last step.

## Cost

`h2` is built with its `unstable` feature, for the count of streams. Each poll of a connection takes `h2`'s lock once more.
A replica whose ledger outgrows the margin drops all its clients for a second at each 64th of further growth.
