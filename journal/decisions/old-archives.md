# Old archives, other buckets, and a machine's limits

**Status:** current.

**Summary:** Each time limit covers a step of fixed size, each caller lists only the part of the archive that it needs, and the scrub keeps a position in each copy. The layout of blocks and snapshots is unchanged.

## The problem

A review of what age does to a ledger found these, with mock buckets:

| Fault | Seen as |
|---|---|
| One time limit covered work of no fixed size | All pages of a listing shared 30 s. A year at the peak makes 165 pages of snapshots, so at 0.2 s a page the archive could be neither read nor restored. |
| Work grew with age | The scrub listed every directory at each start and every ten minutes: 2,000 took 131 s, and a year makes 788,000. It reread 16 MiB/s, less than the ledger writes, from a random height. |
| Only Amazon's default bucket worked | Object Lock refused every put. |
| Limits were read in one form | A disk with no inodes was healthy until all replicas exited, and none could start again. |
| A guard had no way out | A key with the mode 0440 on a read-only volume stopped the replica. |

Reading the code for more of each kind found the rest of this page.

## Time limits

A listing now has a limit for each page, and a download for each piece. Two dials gave all addresses of a name one limit: the test of whether an observer can be reached, and the survey before a restore, which took a running replica for gone.

An upload shows no progress through the library. The options, which were reasoned about and not measured:

| Option | |
|---|---|
| A limit that fits the thinnest line | A bucket that hangs would hold up the other copies for as long. |
| Multipart uploads | A part has at least 5 MiB, so the limit is still a guess, and killed uploads leave parts behind. |
| **Double the limit when it runs out while the store answers a listing** | Chosen. It wastes a few uploads once. A store that answers nothing resets it. |

## Finding snapshots

| Option | |
|---|---|
| Directories by height, as for packs | Release 0.3.0 would not see the new snapshots, and old archives would stay slow. |
| An index object | An older archiver would not update it, and a stale index makes an archive look shorter. |
| **List from a name on, and stop early** | Chosen. Names sort by height. The newest is found in windows below the last directory of packs, each four times the last. |

A file system cannot list from a name, so a directory still reads all the names in `snapshots/`, but looks at only those that are wanted. The first version looked at a thousand at once, and a test with a looping link among them caught that.
Amazon's directory buckets cannot either, and are listed whole.

## The scrub's position

A position that all copies share was the first idea, and is wrong: the scrub would copy it to a new device before the blocks, and the device would then count as full.
So each copy has its own, under a hash of the location's name, and it is never repaired. The comparison begins at the lowest. It also takes in 32 old directories each time, which is 4,600 a day against the 2,160 that the peak fills.
One flaw among old objects has everything compared, as before. The cost is that an old object that vanishes from one copy is noticed within a round of those parts, and no longer at the next comparison. The floor never relied on that: it reads every copy first.

Positions are numbered downwards, so the newest is the first name, and a bucket need delete none.

The rereading gets two bytes for each that is archived, on top of its own rate, and reads four packs at once. A higher fixed rate would be wasted on a quiet ledger, and still be too low for some other.

## Buckets

Sending a checksum always would suit Object Lock, but not every store takes that header, and those worked before. So a put that gets 400 is repeated with one, and the choice is remembered.
The code also assumed that an object may be put twice, that an absent one gives 404, and that every bucket at Amazon spans zones. These were tested with mocks of the documented answers, and not at Amazon. Directory buckets have been tested only for how they count.

## The machine

Inodes get what bytes have: a reserve, and a ballast that a start frees. The ballast of 32 empty files is taken only below 65,536 free inodes, so most disks never show it. A quota on inodes does not show in that count, and still ends in exit 74.
The default for memory now also reads `memory.high`, nested groups of the first hierarchy, and the limits on address space and data. A limit on file size gives exit 74 and its name, where `SIGXFSZ` killed the replica silently.

A secret may be readable by its group where the replica's user could not change that. Allowing the group everywhere would have dropped the guard for the common mistake, a careless `umask`.
