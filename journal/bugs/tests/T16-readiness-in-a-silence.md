# T16: a test asked a replica for its reason while a peer was silent

**Status:** fixed.

## How it showed

`a_majority_of_empty_disks_refuses_to_serve_until_the_real_ones_are_back` failed once, at a load average of over 100. An emptied replica had logged that a majority of the disks are empty, and then its `/readyz` said only `503 not yet trusted`.

## Cause

The test was wrong. A replica counts the lost disks of the peers that it hears from just now. While the other emptied replica is silent, it knows of one lost disk only, and its answer is true.
The test looked once, as soon as `kestrel status` had heard from both. By then the two need not even have heard from each other.

To confirm that, one of two emptied replicas was paused for 2 s. The other said `not yet trusted` meanwhile, and gave the full reason again afterwards.

## Fix

The test looks until the replica gives the reason, in its log and five times in a row at `/readyz`, for up to 10 s. Every answer must be 503, and `not yet trusted` is the only other reason that it may give meanwhile.

## Test

The test itself.

## Cost

None.
