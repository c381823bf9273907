# A restored leader that restarted or rebooted kept its rival blocks

**Status:** fixed.

## How it showed

Fresh seeds of the simulator's family `restored-memory` found it: 1006179, 1007242 and 1007247. A leader was restored with its memory, cut new blocks at heights that it had forgotten, and was restarted
before a peer told it of the restore. It then executed final blocks on top of its own, and got other results or stopped as diverged. After a blackout, a roll call could prefer its longer log to the acknowledged one.

## Cause

Logs are compared by term and height alone. A leader withdrew its blocks only at the moment at which it learnt of the restore, and only if it remembered having led.
That was saved beside the boot marker up to 5 s late, and a reboot lost it.

## Fix

The last eight bytes of a block's salt are a hash of the other 24 and of the leader's id. At every start, a replica counts its own blocks that are not final as *unconfirmed*. They stay in its log.
It does the same when it learns that its epoch has closed. In `epochs` seed 42, a restored leader heard that first, and stopped as diverged.

- A block is confirmed once a peer sends the same bytes, or a certificate matches. All are confirmed once the replica's own roll call has copied the best other log, or once it is trusted in another way.
- Without a boot marker it answers no other roll call until then, unless a peer's log is of a later term. When it answers, it reports its whole log.
- A certificate that does not match an unconfirmed block waits for that block's bytes.
- Other bytes under the same id prove a restore. The replica gives up its blocks from there on, and restarts as a disk that has gone back.

A halt for lost time no longer withdraws anything. So a pause does to the disk just what a reboot does, and no longer needs `kestrel salvage` before a recovery.

## Why an ordinary blackout loses nothing

If no machine was restored, equal ids mean equal bytes. The leader then keeps every block that it kept before, and every answer that it gives is the one that it would have given, only later.
The model checker already lets any answer come late. In its own roll call it may also copy from a shorter log of the same term, which changes nothing. The model checker has no restored memory, so it does not cover rivals.

## Options that lost

- **A file with the term, synced before the first block.** That adds a file's and a directory's sync to each election. On slow disks a new leader might then seem unfit. It was not built.
- **Withdrawing the blocks at every start without a marker.** Every blackout would then take the last copies out of a log. A snapshot or a new timeline clears withdrawn blocks, their logged headers are lost,
  and `kestrel recover` refuses a disk that has any. It was not built either.
- **Replacing a rival without a restart.** The workers know a block by its id, so a late result of the rival could pass for that of the true block.

The first version made every roll call wait for the leader's own, which needs all its links. The leader now also asks the caller for its last blocks.

## Test

`a_recovery_round_prefers_no_rival_that_a_rebooted_leader_has_kept` and `a_leader_that_starts_with_rivals_of_final_blocks_does_not_diverge` fail without the fix.
`a_recovery_round_keeps_the_blocks_that_only_their_leader_holds` and `a_leader_with_a_broken_link_holds_up_no_round_for_blocks_that_a_peer_has` cover ordinary blackouts.
The three seeds pass, but that shows little, since other salts move every seed.

## Cost

One short hash for each block, and a salt of 192 random bits instead of 256. No format or message changes. A roll call after a blackout may repeat one question, which takes 250 ms.
If the last leader alone holds its last block, and one of its links is broken, no roll call ends until the link is mended or the operator vouches for it. Blocks that 0.2.0 cut have no tag.

A leader whose restore [no peer can tell](restores-that-no-peer-can-tell.md) still spreads its rivals.
