# Y3: `tuning.link_mbit = 0` stalled the cluster

**Status:** fixed.

## How it showed

One replica of seven had this setting. It did no harm while it followed. Once it led, five commands in a row got no answer, while `kestrel status` said healthy and all
seven were ready. With `tuning.block_interval_us` at 20 seconds, or the largest `tuning.election_timeout_ms`, a cluster started and settled nothing either.

## Cause

The settings are not bounded, and the leader paces its blocks to zero bytes a second. Its heartbeats go on, so it is not replaced. The diagnosis notices only
blocks that are ordered and do not become final, and not a leader that orders none.

## Fix

A start refuses a `link_mbit` of zero, an election timeout of over ten seconds, and a parcel interval, block interval or block work of over 100 ms. It exits with 78 and names the key.
Three replicas with all five at their limits settled transfers. A leader that cuts no block is the matter of [H1](../consensus/H1-leader-behind-a-black-hole.md).

## Test

`each_mistake_names_its_key_and_its_mend`, and `a_link_of_zero_settles_nothing.py` in `check/cases`.

## Cost

A replica with such a setting no longer starts.
