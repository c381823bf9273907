# A start on a full disk stranded a peer that was needed for a majority

**Status:** fixed.

## How it showed

It was a known issue, and an independent test of the known bugs reproduced it. One replica of three was dead, one was below the floor, and the third started on a full disk. Nothing settled again, even once it had room.

## Cause

Such a start deleted the blocks up to its newest snapshot, which had no seal. A peer installs only a sealed one, and a new seal takes a majority.

## Fix

It deletes those blocks only as far as a majority of the voters in touch are final, and only while the disk is still full. That majority can make the next seal.
Keeping them in every case would leave seven full disks with no room for the snapshot that frees them.

## What was tried for the rest

A full replica was made to keep every block above its sealed snapshot. A copy of the case below, which did not wait for the deletion, then held.
But `a_full_disk_is_freed_without_a_new_seal` failed, and `a_floor_frees_one_full_disk_while_the_others_go_on` had not ended after 150 s. A full replica takes no blocks, and so gets no new seal.
One full disk is far more common than this stall, so the change was left out.

## Test

`check/cases/start_on_a_full_disk_strands_a_needed_peer.py`.
[`majority_lost_before_the_next_seal_strands_a_peer.py`](../../../check/cases/majority_lost_before_the_next_seal_strands_a_peer.py) shows the stranded peer, and is expected to fail.

## Cost

A full replica that hears no majority frees less. A majority that is lost between the deletion and the next seal can still leave a peer stranded.
