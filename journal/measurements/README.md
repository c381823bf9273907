# Measurements

Each page names the commits that ran. [Performance](../../docs/performance.md) has the current figures.

<!-- `check/docs --write` generates the rest of this page. -->

- [An old ledger with a disk for each replica](a-disk-for-each-replica.md). The daily peak with five days of payment ids, on a model of an ordinary cloud disk for each replica, before and after the budget for background work. The disks now have room to spare, but no machine was quiet enough to show 140 ms.
- [A million a second, and half the CPU at peak](a-million-a-second.md). Against `bf15cd4`, commit `24aea219` halved a replica's CPU time at peak, and cut the p99 of a step to a million a second from about 12 s to 168 ms. It met four of the fifteen targets that were timed, and two latencies are worse than on `67a57eef`.
- [The attacks](attacks.md). 28 attackers in processes of their own, and what each did before and after the defences.
- [The baseline](baseline.md). The first commit that did the whole job, against which later work is measured.
- [The cost of ending the known losses](cost-of-ending-the-known-losses.md). Against `bf15cd4`, commit `67a57eef` used about 7% more CPU at peak, and its median stall after a silent leader was 18 ms longer. No other median was worse. Three runs of each cannot establish differences this small.
- [The cost of the fixes of release 0.3](cost-of-the-fixes-of-release-0-3.md). Against `6ed8028d`, the busiest follower of commit `fddc0225` used about 10% more CPU under signed load, though a warm-up run of the old commit used about as much. The ranges of every other figure overlap, in three runs of each.
- [Details, lanes and the index of ids, against 0.3.0](details-lanes-and-the-index.md). The replicas take up to a tenth less CPU time, and every target is still missed. With 500 million older ids, the daily peak has a p99 of 8 to 11 s, which was [traced later](../decisions/id-reads.md) to the shared disk.
- [The fixes of 0.4.0 and the lean benchmark, against 0.3.0](fixes-and-the-lean-benchmark.md). The release build is nearly halved and the peak is as before. Signed offers on capped links, and a step to a million, measured slower, which was [the load generator's fault](../decisions/lean-benchmark.md#too-few-lanes).
- [Half an hour with an archiver, a rising floor and faults](half-an-hour-with-an-archiver.md). Seven replicas answered 27.8 million operations rightly through 19 faults, with flat memory, log and history. Snapshots and their open files grew for the whole run, and stop only when the table of ids has wrapped. Latency is not shown to be flat, since the machine was overloaded.
- [The national load at full size, on one machine](national-at-full-size.md). With 250 million accounts every answer is right, but one disk holds four replicas to 495,000 operations a second, and the p99 is a minute. Before a change to the schedule of snapshots, the run filled that disk. With 10 million accounts and no disk, 200,000 a second hold 150 ms.
- [Faults of one machine, on seven machines](one-machine-fails-on-seven.md). The faults that had cost over 600 ms at the daily peak, repeated after the work on thin links, spares and catching up.
- [Runs up to `041183e`](past-runs.md). Every target with its figure on earlier commits, what the audit's fixes cost, the three pipelines, rebuilds, overloads and attacks.
- [Recovery after a stall](recovery-after-a-stall.md). At `5962698b`, no wait of over 600 ms remains 14 s after an outage of all seven replicas at the daily peak. Steady load costs what it did in 0.4.0.
- [The figures of release 0.2.0](release-0-2.md). That release's figures and plots with every run, beside release 0.1.0 and the first baseline, and where each other target stands.
- [The figures of release 0.4.0](release-0-4.md). The daily peak has a p99 of 129 to 135 ms, against a target of 130. Signed offers without details meet their 128, and 10,000 members take 0.5 s where 0.3.0 took 11 to 14. Every other target that was timed is missed, and a starved gateway now costs over 600 ms.
- [On separate machines](separate-machines.md). The same load and faults over real TCP, which showed ten bugs that the proxy and the simulator had hidden.
- [Seven replicas on one disk](seven-replicas-on-one-disk.md). The seconds of `aged` and `rebuild` come from a virtual disk that takes about 8 GB of new blocks quickly, and then 450 to 500 MB/s. Seven replicas need 430 before any snapshot, and almost none of that is waste. With data in memory, a rebuild's longest wait is 388 ms.
- [Short blocks and the table verifier](short-blocks-and-tables.md). Against `ce20f80f`, signed load and the others' wait beside a file are better, a million with references is worse in two runs of three, and the peak is unchanged.
- [The work on speed beside release 0.4.0, on one machine](speed-beside-0-4.md). Ten cases of `59f1f8d7` and `2caee471`, alternately, on a quiet machine. Failures cost less, the daily peak is unchanged, and a crowd and a flood have become worse.
- [From the baseline to the floor, and to a million a second](speed.md). One sync a block, fewer wake-ups, a beat that slows with the load, and link-time optimisation.
- [Where the last five milliseconds go, and whose the tail is](tail.md). Indexes are written and files freed a little at a time, freed memory is kept, the log writes over zeros, and senders write to their own sockets.
- [The lanes' loop, the lean executor and the deeper pipeline, against 0.3.0](the-lane-loop-and-the-lean-executor.md). Signed offers take a follower 1.5 cores in place of 2.7, and 10,000 members at 300,000 a second wait 0.5 to 0.7 s in place of 12. Every latency target is still missed.
- [The limits on seven machines](the-limits-on-seven-machines.md). The national load, an overload and faults on seven machines of 8 cores, before and after the work on speed for 0.5.0.
- [The whole target on separate machines](the-whole-target.md). What seven machines with 8 cores and 32 GiB carry with 250 million accounts and 10,000 members, and how a killed or emptied replica comes back under that load.
- [Where the tails of two million a second and of the daily peak come from](where-the-tails-come-from.md). Two million a second are over 90% of what the leader admits on one machine, so a few percent of CPU time decide between 250 ms and seconds, under 0.3.0 too. The daily peak waits for cores, and not for links or intervals.
- [Where the time goes](where-the-time-goes.md). At the daily peak a payment waits mostly for the network. Under the national load the leader held back the largest members while a third of the cores were idle. One quiet machine now carries a million a second at 280 ms. On seven contended ones, with 250 million accounts, the slowest follower set a far lower rate.
