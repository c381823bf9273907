# The benchmark

**Status:** current.

**Summary:** Rows computed from a seed and sent on a schedule, with every answer checked against the log.

**Problem.** It must offer 1,000,000 transfers a second from the machine that also runs the seven replicas, check every
one of them, and add next to nothing to a wait whose margin is 10 ms.

**Rows are computed, not kept.** A row is a function of the seed and its number. What is kept is its sequence number
and the way back from it (8 bytes), its place in a pacer's lane (4), its answer and time (16) and what the log says it
should have been told (8). Keeping the rows would have added 56 bytes each. It also lets load machines at seven sites
each know all the traffic from the seed, and so each check the whole log. The price is five `pow` calls a row: drawing
rows was about 6% of the generator's samples in a profile at 1,000,000/s.

**Measured** on a shared machine (load about 50 on 32 cores), against one replica with no delays: 12,000,000 transfers
offered at 1,000,000/s took 2.9 cores and 1.4 GB, and the whole run with its check took 35 s. About 70% of that CPU is
the client library's own tasks. At 60,000/s against seven replicas it took 1.0 to 2.1 cores, because most batches
there hold a single transfer.

**Pacers are plain threads** that sleep 100 µs at a time (longer above 100,000/s), since Tokio's timer would make each row up to a millisecond
late. Lateness is charged to the wait, never excused, and its maximum is reported. A member that bursts has a thread
to itself; otherwise queueing its 200,000 rows would show up as the others' wait.

**The members batch as any client would.** At first the benchmark lengthened their linger from its own rate, which a real
member cannot know. Now the gateway asks for it ([edge.md](edge.md)). The pause is part of the wait, and is in the report.

**The log is checked after the load, not during it**, because reading it is work for the replicas. Only when retention
would drop its start is it followed as it grows.

**`stall_ms_max` can flatter.** On an overloaded machine, one site's stall after a leader's death was 142 ms while the
cluster answered under 15% of its load for a whole second: a trickle ends a stall. So each fault also reports when the
waits were steady again and at what p99, and `--timeline` shows the rest.

**Cleaning up is another process's job.** No destructor runs after SIGKILL, and `PR_SET_PDEATHSIG` is Linux's alone,
fires when the spawning *thread* ends, and removes no files. A small shell waits on a pipe that only the lab holds,
then kills the replicas' process group and removes their directories.
