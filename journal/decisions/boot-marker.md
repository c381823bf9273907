# How far to trust the boot marker

**Status:** partly replaced by [restored memory](restored-memory.md).

**Summary:** It stays, but is believed only in memory, and convicts a disk only with proof.

**The problem.** The boot marker is a file in memory that lets a restarted process show that its disk is current, without a barrier. It has caused three defects:
[a move and a return](recovery.md), and two that a second audit found.

- With `witness_dir` on the data's volume, a rollback of the volume took the marker back too. The two agreed, and an acknowledged transfer was lost.
- Any marker that the disk did not bear out counted as proof of loss, and that verdict was kept for good. A rehearsal with another cluster on the same machines,
  or moving all the disks away and back, left seven intact disks that refused to serve.

The marker was trusted in both directions, and for more than it knew. Each case is now a test, and each failed on the old code.

**Can it go?** Without it, every start is a reboot. A replica can run that way today, by naming a `witness_dir` on a disk, so both designs exist.

| Seven replicas | With the marker | Without |
|---|---|---|
| From the start of a process until it serves (nine restarts each, `kestrel dev --wan`, a busy machine) | 0.54 to 0.81 s | 0.60 to 1.10 s |
| A fourth process crashes, with three down | serves again by itself | stalls until all seven are up, or somebody vouches |
| A bug or the kernel's OOM killer ends all seven, and one machine is dead | serves again by itself | the same stall |
| A volume is rolled back | safe, unless the machine's memory is rolled back too | always safe |
| Code | | about 350 lines fewer, since generations would go too |

The time hardly matters. What does is that "any three may crash" would become "three may crash, and no fourth may even restart", on exactly the day when
processes do restart. `a_bare_majority_of_processes_restarts_without_the_others` and the simulator's demand for progress would have had to be weakened. So it stays.

**Other options.**

| | Why not |
|---|---|
| Every start waits until four peers store a new generation | It needs four peers, as if there were no marker, and misses a snapshot of a volume whose process is running. |
| The kernel's keyring, or System V shared memory | No volume can hold those, but a container's restart loses them, and the usual seccomp profile forbids the first. |
| A supervisor process that remembers the count | A second process to install and to watch, for what a tmpfs gives. |
| A setting that says "my disks never go back" | It is the assumption that promise 6 exists to avoid. |

**Chosen: less trust, in both directions.**

- A marker is believed only on a tmpfs that is not the data's file system. Elsewhere a start counts as a reboot, with a warning. We do not refuse to start,
  since that is safe and only less available.
- It is named after the cluster and the replica, so no other cluster reads or replaces it.
- It convicts a disk only with proof: the same life wrote more than the disk holds, or the disk's generation is older than the marker's. A disk that another
  life wrote last is merely unknown, as after a reboot.
- A replica that was trusted by its marker sends a barrier even when the ledger is idle, and so takes a new generation. Peers then know any older copy for what it is.

**What we found on the way.** A life stamped the log with its nonce only once it was trusted. So a copy could run elsewhere untrusted, write as many records as it
lacked, and come back to match the original's marker. Every life now stamps the log first.

**The sick machine.** After a blackout, a recovery round had 3 s, and a disk that took 3.2 s to sync made it start again for ever. The deadline was there to
escape a round whose peer had restarted, but a restart is an event that the replica sees. It now starts afresh on that, and has no deadline. A clock that was two days
behind refused the certificates as not yet valid. Their start protects nothing here, so they are now valid from 1975. For a disk that hangs, or a machine that can make
no link, `kestrel status` names the machine and the way around it.

**Wrong guess.** We expected the new generation at each start to be the whole fix, as the audit suggested. The test that pauses a running process and copies its
volume shows that it is not: that copy has the newest generation.

**Left as it is.** A virtual machine that is restored with its memory still takes the marker back with it.
