# L12: One passing read error at a peer made a rebuilt replica give up history

**Status:** fixed.

## How it showed

One replica had a retention, and the other that kept everything could not read an index for three seconds. The third, which was being rebuilt, gave up
16,384 blocks for good, and `kestrel status` said healthy.

## Cause

A replica gives up the start of its history once some peer has, and all others lack it. A peer answered that it lacked a block whenever a read of it failed.
A refusal also counted for ever, although that peer could fetch the blocks afterwards.

## Fix

A replica says that it lacks a block only if its catalog has a gap there. After a failed read, or damage that is not mended yet, it gives no answer,
and is asked again. When a peer first reports those blocks as expired, earlier refusals are forgotten, since that peer may have supplied the others.

## Test

`a_peer_that_fails_to_read_a_block_does_not_make_another_give_it_up` and `history_is_not_given_up_on_an_old_refusal`.
On real processes, `check/cases/one_refusal_gives_up_history_for_good.py`.

## Review

One damaged block at the only keeper still made another replica give up all below it. That is fixed with [L13](L13-one-lost-block.md).

## Cost

A request that meets a failed read waits for its timeout, usually under a second, before another peer is asked.
