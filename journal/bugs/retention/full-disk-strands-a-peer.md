# A start on a full disk stranded a peer that was needed for a majority

**Status:** partly fixed. A peer can still be stranded if the full disk has no room for a snapshot.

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

## A majority that is lost before the next seal

A peer is stranded only if some majority consists of full replicas and of voters that are behind. So a full replica deletes at once only as far as all voters are final, or a majority that has room.
Where neither holds, members are refused, so the full replica takes blocks and is given a snapshot to save. It deletes the rest only if that does not fit, and asks for the next seal as soon as it has room, not a minute later.
One that has let the floor's own block go by has no room to catch up, and deletes as before.

If the snapshot does not fit, the choice is between a disk that stays full and the risk of this stall. The replica still takes the risk.
It could keep the sealed state in memory, and save that once it has room. That was not built: it helps only if the seal was completed before the majority was lost, and a large state takes much memory to keep.

## Test

`start_on_a_full_disk_strands_a_needed_peer.py`, `majority_lost_before_the_next_seal_strands_a_peer.py`, `a_full_replica_keeps_what_a_peer_may_need_while_no_majority_with_room_has_it` and `blocks_that_a_peer_may_need_go_only_once_a_snapshot_has_not_fitted`.
[`majority_lost_after_a_snapshot_did_not_fit_strands_a_peer.py`](../../../check/cases/majority_lost_after_a_snapshot_did_not_fit_strands_a_peer.py) is expected to fail.

## Cost

A full replica that hears no majority frees less. One that hears no majority with room, while a voter is down, frees those blocks only after it has tried a snapshot.
