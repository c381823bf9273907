# On a thin link, a catch-up waited long for a source that had died

**Status:** fixed as far as the configured rate caused it. After a slow answer the wait is still as long as in 0.2.0.

## How it showed

After the fixes for thin links, a replica waited about 9 s at 5 Mbit/s before it asked another peer.

## Cause

So that a large answer is not asked for twice, a pull's timeout allows for a full range at `tuning.link_mbit`. That also applied to a peer whose heartbeats had stopped, however small the answers were.

## Fix

The allowance applies only while the peer has been heard within the last second. Otherwise the timeout is that of 0.2.0: a second, and twice the time of the last answer.

## What was tried or ruled out

Giving a pull up as soon as its peer is not live would also end the wait after a slow answer. That was not attempted. Heartbeats can queue behind the answer itself, and a late answer is dropped, so such a replica might never catch up.

## Test

`a_thin_link_lengthens_the_first_wait_only_for_a_source_that_is_heard`. `a_source_that_dies_after_a_slow_answer_is_soon_given_up` is expected to fail.

## Cost

If a source's heartbeats stop for a second during its first large answer, that range is asked for again. Nothing changes where no rate is configured.
