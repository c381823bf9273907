# The archive and the archiver

**Status:** current.

**Summary:** One process outside the replicas executes each block again, stores it in immutable objects that are named by their hashes, and raises the floor only after reading enough copies.

**The problem.** Retention deleted blocks that no backup held (`retention_takes_the_only_copy.py`). And a new build checked the history at its first start, which was estimated at 33 to 63 hours
for a month at peak, and prevented no wrong verdict. Both need something that has already stored and executed every block before a replica may forget it.

## How the objects are coordinated

Only the last option was built. The others were rejected by argument.

| Option | |
|---|---|
| A loop around `backup --after` | Each increment copies a whole snapshot, so it cannot run every ten seconds. |
| A manifest that is replaced, or a log of numbered entries that are created only if absent | That settles a race in one store. Four directories can each choose another winner, so it would need consensus among them. |
| A lease | A paused archiver outlives it, and it depends on clocks. |
| **Immutable objects whose names end with their hashes, and packs that may overlap** | There is no race to settle. A repeated write is harmless, and a scrub needs no index. Two archivers store the blocks twice. |

Without a manifest, names must answer three questions.

- *Where is block H?* A directory holds the packs that begin within 10,000 heights, and no pack is longer. So it takes two listings, however large the archive is.
- *Did a recovery keep this pack?* Its name has the term of its last block, which has a certificate. `Timeline::admits` is exact for such a block, so a recovery deletes and rewrites nothing.
- *Is this gap a loss, or a write that a crash cut short?* Up to five packs are uploaded at once. Each names the height up to which the archive was whole when its write began. A reader that just stopped at the first gap would have restored a shorter ledger without a word.

A span between two snapshots has the shape of a backup. So the verifier of backups got one trait for where its bytes come from, and audits, restores and statements all go through it.

## When the floor rises

A pack is read back when it is written, but retention reaches it a month later, and a local read-back comes from the page cache. So every copy is read again just before the floor passes it.
That also covers a directory that was added or replaced meanwhile. A write needs only one copy, so that a dead disk stops the floor and not the backup.

`st_dev` alone would count four partitions of one disk, four Btrfs subvolumes or four tmpfs mounts as four devices. The archiver follows sysfs down to whole disks, and where it cannot, it counts one for each type of file system.
It cannot tell whether an S3 server replicates.

`object_store` asks the instance-metadata address when it has no credentials, so the archiver refuses to open a bucket unless a source of credentials is named.

## Alarms

An alarm is an object in the archive, so it binds a restarted or a second archiver. After a wrong result the archiver goes on storing, because an incident is when a recent backup matters most.
A block that does not fit its header is first fetched from every replica, and is an alarm only if a majority answered and none has a sound copy. That closes V4.

A cluster in an unknown timeline is followed only once the profile names that timeline. A cluster that has lost certified blocks within one timeline is a fork.

## Speed

Ten million transfers among a million accounts, drawn uniformly, lay in 3,628 blocks and 209 MB. They were archived from one replica into one directory, with the test profile.
Replica and archiver shared four cores of a machine whose load average was 100, so these are lower bounds.

| | Wall time | CPU | Peak memory |
|---|---|---|---|
| `archive --once`, three runs | 20.7, 20.5 and 19.5 s | 28 to 29 s | 545 to 562 MB |
| `audit` of that archive, one span, one run | 20.3 s | 30 s | 1,067 MB |

That is 500,000 transfers a second, at 2.9 µs of CPU each. Fetching and storing add nothing to what an audit takes, so checking and executing bind.

[`docs/figures/archive`](../../docs/figures/archive) later gave these, in one run each of `05f27628` on a quiet machine of 32 cores with no AVX-512. Each history had 6 million unsigned operations with references, among 3 million accounts.
The times include loading the archive's snapshot.

| | Operations a second | CPU for each |
|---|--:|--:|
| Transfers | 3,000,000 | 1.7 µs |
| Offers and acceptances | 1,730,000 | 2.9 µs |

**So it keeps up with a million a second, on two to three cores.** That was over loopback and into a directory. It fetches one page of 2 MiB at a time, so by arithmetic a million operations of offers a second need a replica within about 20 ms. An object store and signatures were not timed.

The executing thread binds. It used to free both decoded copies of each block. Freeing them on other threads took it from 3.3 to 3.7 s of CPU down to 2.4 to 2.7, for 4.4 million operations of offers, in three alternating runs on four busy cores.
The wall time fell from 4.0 to 4.8 s to 3.5 to 3.6. That includes the [sparser indexes](a-million-offers.md#what-was-tried-on-the-applying-thread), and by the profile the freeing alone was an eighth of the thread.
Two savings are still untried. Each block's requests are hashed twice, by the check and by execution. And the state's digest is computed for every block, where `Ledger::redo` would compute one for each run.

## What went wrong on the way

- The first version could not start if its newest snapshot was lost from every copy, and neither could a restore. A lost snapshot is now set aside.
- An archiver key could not open the stream on which the client pings, so the client reached no replica. Only running the two sides together showed it.
- A scrub that began at the bottom at each start would never reach the top of an archive that takes weeks to read. Its first pass begins at a random height.

## Not built

The archive has no index, so a statement reads its whole period, and a request cannot be found by its number. A replica is filled only while it is stopped. Objects that a crash leaves half written or unreferenced are never removed.
