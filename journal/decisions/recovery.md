# A replica that moves away and comes back

**Status:** current.

**Summary:** Peers remember the log position of each replica's last recovery, and a restart asks three of them.

**The problem.** Stop replica 3, and run it on host B from a copy of its disk. Settle a transfer with 0, 1, 2 and 3. Stop those,
and start 3 on host A, which never rebooted, beside 4, 5 and 6. A's boot marker matches A's disk, so 3 was trusted at once, and four
replicas that had never heard of the transfer went on without it. Only one disk went back, which the promises allow. An audit found
it, and `a_disk_left_behind_on_a_host_that_never_rebooted_makes_no_majority` failed on the old code.

Nothing on host A differs from a plain restart, so the evidence has to be with the peers.

**Options.** Numbers are for seven replicas.

| | A restart needs | Why not |
|---|---|---|
| No boot marker: every start sends a barrier | four other trusted replicas | One mechanism fewer, but a restart with three down stalls the cluster, and a bug that crashes four processes needs all seven back. |
| Peers refuse the messages of a replaced disk | nothing | A candidate that does not know counts the stale vote beside that of a peer who does. Every message would have to carry what its sender knows. |
| The barrier's block names the new disk | three peers | The log orders it for free, but a recovery round has no block, and snapshots would have to carry the names. |
| Peers store a counter that each recovery raises | three peers | See the first wrong guess below. |
| **Peers store the log position of each recovery** | **three peers** | |

**Chosen.** A replica's *generation* is the position that the log had reached when it last recovered: the certified block over its
barrier, or the term to which its recovery round raised everybody. Each replica keeps the newest generation that it knows of all
seven in its log, and its heartbeats repeat them. There is no new message and no new timer.

- A replica that recovers is trusted only once four trusted peers, or all six, show its new generation.
- A replica with a boot marker is trusted once three peers show no later one. Three and four of six peers must meet.

Three peers and itself are a majority, which it needs anyway in order to do anything. These are the crash vectors of Michael, Ports,
Sharma and Szekeres (2017), used here to judge a disk and not to replace one.

**The hard cases.** [The model checker](model-check.md) has a test for each of the first three.

- *All processes restart at once.* Nobody is trusted, so peers that merely have a boot marker must count. Two of them may both be on
  disks that were left behind, and would confirm each other. But the one that moved first is known to some other member of any such
  group, so a heartbeat counts only if its sender's own generation is the newest known.
- *A peer acknowledges, and then loses its disk.* It may recover from four others before they have heard of the generation. One of
  those four also acknowledges it later, and then shows that peer's new generation, so the same rule discards the old heartbeat.
- *Too few acknowledgements.* With three, the three others confirm the old disk.
- *After a blackout* nobody is trusted, so all six must store the generation. At most two of them lose it again, and four are enough.
- *A vouch* must work with only three peers, and no three can be sure to meet another three. Such a replica takes a generation as soon
  as a parcel of its own is final, which leaves one partition in which a return goes unnoticed. So whoever vouches for a replica that has moved must
  know that its old host is off.

**What it costs.** A restarted process was trusted 0.39 to 0.56 s after it began to listen (`kestrel dev --wan`, five restarts, a load
average of 100 on 32 cores). That includes dialling and greeting its peers, which it had to do before as well. A replica that restarts
while cut off now stays out, and one that reaches fewer than four trusted peers cannot recover through the leader alone.
[Guarantees](../../docs/guarantees.md#what-stalls-and-why) lists both. A heartbeat grows by 15 bytes, and by about 45 in an old cluster.

**A gain that we had not planned.** A generation is synced before it is told to anyone, so a peer that knows a later one proves that
the disk went back. That also exposes an old copy on a rebooted machine, if the replica has restarted and settled anything since the
copy was made, and nobody can then vouch for it.

**Wrong guesses.**

- We began with a counter: read the highest from the peers, add one, and store it. A recovery that dies half way leaves a number that
  few have seen. The replica returns to its old disk, and must either treat itself as replaced or adopt a number that the next real
  move may fail to exceed. Each repair needed another threshold. Positions in the log only ever rise, so any replica may adopt any that it hears of.
- We thought that the count of lost disks could start afresh once all seven were trusted. The model checker shows that they must also
  have been in touch: a peer can acknowledge on its new host, return to its old one, and be confirmed before the others have heard.
- The simulator's first check was itself wrong (seed 955). It blamed a replica that had recovered in full, and died before it said so.

**The planted bugs.** The simulator had missed a recovery round that copies the longest log. It seldom joined a long stale tail, a lost
disk and a blackout, and its check compared only the log's height with what the replica had signed. It now plots that schedule, and
compares the last block's term too. A constant boot id is outside the simulator, which supplies its own, so a test on a real process
reads the marker. The counts are in [`check/planted`](../../check/planted/README.md).
