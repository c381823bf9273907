# Z2: Strangers pinned the kernel's memory in sockets that the replica had closed

**Status:** fixed.

## How it showed

With no key, and 340 connections a second, strangers made the kernel hold 225 MiB after 50 s, and that was still growing. The bound is 128 MiB. Each asked for some short
responses, had the replica close the connection, and read nothing.

## Cause

The fix for [S4](S4-kernel-memory.md) let a socket be closed with up to 16 KiB unsent. The kernel keeps that for a minute, and nothing counted such sockets.

## Fix

A connection of the client port stays in its payer's account until all that was written is acknowledged. If it is evicted first, or its time runs out, it is reset, which leaves the kernel nothing.

## Test

`strangers_leave_nothing_with_the_kernel_in_sockets_that_are_closed` in `crates/lab/tests/hard_bounds.rs`.

## Cost

A connection that has ended keeps its place for about one more round trip. One that is evicted may lose its last bytes.

[K2](K2-closed-sockets-at-the-peer-port.md) is the same fault at the peer port.
