# The case of a blackout with a broken link pays through the follower

A leader without a majority now holds its own gateway's payments back, so `blackout_with_one_broken_link_stalls_all_seven.py` never got its last block. It sends that payment to the follower, and the same two replicas hold the block.
Its option `--alone`, which CI did not run, is gone. The case still shows its bug.

A second reading found it as strict as before.
