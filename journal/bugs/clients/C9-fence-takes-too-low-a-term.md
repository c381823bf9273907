# C9: The fence let a batch go to a deposed leader that was newer than the last final block

**Status:** fixed.

## How it showed

It was found by reading, and no double payment was reproduced. A gateway's newest final block can be of term 2 although a certificate of term 4 made it final, as after a restart or a fetched snapshot.
A deposed leader of term 3 may lack that block, yet the gateway passed it a batch that [relies on the block](W3-two-holders.md#a-deposed-leaders-log-that-passed-for-a-copys-own).
A recovery that kept that leader's log could then hold a logbook's payment without its binding.

## Cause

The gateway took the lowest term that is safe from the block. But only leaders from the certificate's term on must hold it.

## Fix

The gateway takes the term of its newest certificate, if that is later. This costs nothing, since an earlier leader could make nothing final.

## Test

`a_batch_that_relies_on_a_block_goes_to_no_leader_from_before_the_newest_certificate` in `crates/replica`. It gives the gateway the later certificate in a heartbeat, and not with a snapshot.
