# Y3: `tuning.link_mbit = 0` stalled the cluster

## How it showed

One replica of seven had this setting. It did no harm while it followed. Once it led, five commands in a row got no answer, while `kestrel status` said healthy and all
seven were ready. With `tuning.block_interval_us` at 20 seconds, or the largest `tuning.election_timeout_ms`, a cluster started and settled nothing either.

## Cause

The settings are not bounded, and the leader paces its blocks to zero bytes a second. Its heartbeats go on, so it is not replaced. The diagnosis notices only
blocks that are ordered and do not become final, and not a leader that orders none.

## Fix

None yet. A start could refuse such values.

## Test

`a_link_of_zero_settles_nothing.py` in `check/cases` is expected to fail.

## Still open

All of it.
