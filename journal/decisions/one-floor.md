# One floor, as ledger state

**Status:** current.

**Summary:** Replicas delete history only below one first retained height, which `set_floor` raises through the log. A nearly full majority refuses members, a ballast file lets a full disk start, and `/readyz` waits for copies of the history.

## The problem

Each replica chose what to delete by its own size limit and its own *retention clock*, and told its peers what it still kept. That caused 32 bug pages, of which L4, Q6, V6, Y6 and I8 were open.
Two cases on real processes lost data with no faulty clock. `retention_takes_the_only_copy.py` deleted a payment that no backup held, and `replacing_ready_replicas_loses_history.py` replaced every disk before any had copied the history.

## The floor

`Globals.floor` is undone with a block and saved in snapshots. The execution worker passes it to the history once it is final. Readers are told `too old` at once, even while the block is still on the disk, so every replica gives the same answer.
The files follow, but never above the newest snapshot or one on loan. A gap above the floor is always damage, so nothing is given up on a peer's word.

| Question | Options | Why |
|---|---|---|
| Who checks the header's hash? | Execution cannot, since it has no history. Each replica could check before it deletes, but a wrong floor would already be final. **The gateway** checks it before ordering. | A wrong archive then changes nothing. A stream cannot wait for the disk, so it refuses the command. |
| How is an archiver key known? | A flag in the key's row changes the stored rows, and needs a look at the state before each call. A reserved member could collide with a real one, and would gain rights by it. **A range of the operator's key ids.** | A collision only loses rights. The ledger and the gateway share one predicate, `Batch::suits_its_key`. |
| Does a floor force a snapshot? | No, at first. **Yes, if it lies above the last one.** | Otherwise a million requests can stay on a full disk, which [never reaches its next snapshot](../reviews/review-of-the-archive.md). |

The first version listed archiver keys among the operator's keys. A program that adds "the highest id plus one", as `kestrel member keys add` did, would then have made an archiver key by mistake. They have lists of their own.

At first the floor could only rise, in a restore too. A storm then showed a restored cluster that called 1,106 blocks too old, although its backups held them. The block that a restore writes may now lower the floor. It has term 0, which no leader has.

## Full disks

The old way out was a retention that a start applied before it wrote anything. Now only a block frees space, and a block needs a majority with room.

- Members are refused once fewer than a majority of the replicas in touch have their reserve. Counting a nearly full *majority* was the first idea. It fails when three disks have already filled and stopped, and the fourth follows.
- A start releases the ballast, and takes it back only if it fits twice. That also detects a quota. The first version took back whatever fitted beside the reserve. On a real volume the replica then called itself healthy and went on, with less ballast after each crash.
- A ballast alone is not enough for a minority. The replica would start, catch up, fill the freed space and never start again. So it lets blocks go by while the others serve members, and takes the floor from their heartbeats.
- A fixed ballast of 1 GiB would take 7 GiB for each test cluster. It grows with the history instead, from 1 to 128 MiB. The largest write that a start needs is one segment of 32 MiB for each damaged file.

Linearizable reads still add blocks while members are refused. They are paced, and take from the reserve.

## Replacing disks

| Option for `/readyz` | Cost |
|---|---|
| Leave it, and add a probe | The default still loses the history. |
| Fail until the replica has all history | One rebuilt replica is out of a load balancer for hours. A block that is lost everywhere would take all seven out. |
| **Fail while it is copying and at most a majority is complete** | Of seven, the third replacement in a row waits. |

A gap counts as being copied only while a peer in reach holds its top. Blocks count as lost only when every replica is up, has caught up and lacks them.

## What is left

A cluster that is migrated with uneven retention keeps each replica's old deletions. Until the floor passes them, such a replica says `too old` of blocks that another still holds.
