# T1: two tests of the backstop failed on a busy machine

**Status:** fixed.

## How it showed

`strangers_at_the_peer_port_cannot_make_the_backstop_close_members` and `a_member_within_its_budgets_cannot_make_the_backstop_close_others`,
in `crates/lab/tests/hard_bounds.rs`, failed one run of six in the audit. All 20 honest members had lost their connections.

## Cause

The tests' own HTTP/2 client answered no `PING`, which RFC 9113 demands, and a replica closes a connection that leaves one unanswered for 20 s.
The tests' 200 rounds usually ended before that. On a busy machine they took longer, and the tests blamed the backstop.

## Fix

The client answers pings. No limit, time or load changed, and any connection that the replica closes still fails the tests.

## Test

With the pause between rounds raised from 100 ms to 170 for the experiment, both tests failed without the fix (20 connections closed) and passed with it.

## Cost

None.
