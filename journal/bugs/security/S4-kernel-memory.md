# S4: one member pinned more TCP memory than a machine has

**Status:** fixed.

## How it showed

One member, within all its budgets, made the replica's kernel hold 490 MiB for as long as it liked. A machine of the advised 4 GiB allows all its TCP
sockets together 384 MiB, the links between the replicas included.

## Cause

Each HTTP/1.1 connection uploaded enough for Linux to widen its receive buffer, and then stopped reading. The replica's write blocked with no time
limit, so it stopped reading too, and the caller filled the buffer. No budget counted the kernel's memory.

## Fix

Four times a second the replica asks the kernel what each socket of the client port holds. Beyond 128 MiB in all, the payer that holds the most
loses its fullest connections. Fixed buffers were not used, because any that 1,024 connections could afford would slow a distant member.

A connection that reads nothing for a minute is closed. One that has ended stays in its payer's account until its responses are read, and is
reset if they are not, so that closing it leaves little with the kernel.

## Test

`a_member_that_fills_the_kernels_buffers_loses_its_own_connections` in `crates/lab/tests/hard_bounds.rs`, and a test of the order in `budget/sockets.rs`.

## Cost

An uncontended lock for each read and write of a client's socket, and four system calls a second for each connection. The bound needs Linux.

## Review

A review had strangers fill the sockets that were not measured: those that await their handshake, and those at the peer port. They took 374 MiB at each
port. On every port, a waiting connection is now looked at twice a second, and in a long queue also as soon as it speaks. It is closed if it has over 8 KiB unread, since an honest one has sent only its
ClientHello. Both public ports also close a handshake as soon as it passes its bound of 48 KiB. The tests are
`a_caller_that_sends_more_than_a_greeting_while_it_waits_is_closed` in `listener.rs`, and the last of `capped.rs`.

These bounds are checked at intervals, so a caller can exceed them by what its link carries in half a second.
