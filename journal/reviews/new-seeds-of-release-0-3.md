# The new fault seeds of release 0.3.0

**Summary:** The failures showed six new bugs. One lets a restored machine go unnoticed, one ends holds late, and four stall or restart a sound replica. Results differed only after a machine was restored with its memory. Five failures are not explained.

Someone who wrote none of the code traced each failure of `302132bc`. `kestrel-lab sim --from SEED --seeds 1 --trace` repeats one, with `--hardship FAMILY` unless it is plain. A run ends at its first violation, so it does not show what would have followed.

| Build | Seeds | How many |
|---|---|---|
| `302132bc` | Plain, from 613,000,000 | 100,750 |
| `09073a60` | The same | 200,000 |
| Both | Each of ten harder families, from 613,000,000 | 2,000 |

The seeds from 9,000,000 come from runs that were stopped, because older builds had used their ranges. Those from 7,700,000 come from [an earlier review](changed-tests/strict-again.md). Its third, 7700006, passes on this build.

## The failures

### Plain seeds

| Seed | Kind | Cause | What the trace shows | How sure |
|---|---|---|---|---|
| 613012763 | Stated limit | What [H18](../bugs/consensus/H18-votes-withheld-after-clocks-are-right.md) leaves | All clocks go back 336 days before the first block has reached a majority. Replica 2 refuses its date, and never votes. | Proved |
| 613037220 | New bug: stall | [Endless doubt](../bugs/recovery/doubt-that-never-ends.md) | Replica 0 is paused for 0.6 s, and one peer accuses it. It stays at height 0, also with more time, while the others settle. | The doubt is proved, and the count of its peers inferred |
| 613061137 | New bug: holds end late | [A paused witness](../bugs/consensus/paused-witness-refutes-a-pause.md) | The leader leaves out a gap of 1.43 s, on the word of a peer whose clock had lost 1.1 s. | Proved |
| 613079619 | Stated limit | Backlog | 2,975 errands drain through gateways of 2 KiB, and 128 are left. With more time, they end 5 s later. | Proved |

### Restored machines

The family is `restored-memory`, unless another is named.

| Seed | Kind | Cause | What the trace shows | How sure |
|---|---|---|---|---|
| 7700077 | New bug: divergence | [A discarded heartbeat](../bugs/recovery/peers-discard-a-forgotten-heartbeat.md) | The leader loses 158 ms. Its new heartbeats replace the forgotten ones before it hears a peer. It stops as diverged. | Proved |
| 613001247 | New bug: divergence | The same | The leader loses 535 ms, in which another of its processes had met the peers. It cuts rivals of blocks 86 to 89, and executes its successor's blocks on top of them. | The rivals and the meeting are traced, and the rest follows from the code |
| 613000588, 613000599, 613001019, 613001094, 613001318, 613001432, 613001505, 7700024, `observers` 613001570, `epochs` 9001422 | Open bug | Rivals | The leader loses 2 to 18 ms, and cuts rivals of its forgotten blocks. The others certify the originals, and it stops as diverged. | Proved |
| 613000233 | Open bug | [No peer can tell](../bugs/recovery/restores-that-no-peer-can-tell.md) | Replica 4 loses 15 ms, in which it had won term 4, and wins it again. The listed seed 1005107 does the same. | Proved |
| 613001596 | Open bug | The same | Replica 4 loses 0.2 s, and its process dies 2 ms later. The next is believed without ten blocks that it had signed. The listed seed 293 does the same. | Proved |
| 613001036 | Open bug | The same | Replica 1 loses 7.6 s, and its process restarts. The only peer that it hears has restarted without a boot marker. It is believed without block 98, just before the other peer's first heartbeat. The simulator does not save the meetings that a later fix keeps for this case. | Traced. That an earlier disk fault spoilt the marker is inferred |
| 613000015, 613001706 | Error of the simulator | Second ballot | A leader loses 9 s, and hands over within 60 ms, before any peer has accused it. With that check off, both runs pass. | Proved |
| 613000967 | Error of the simulator | Restored release | The replica was upgraded after the snapshot. The restored process rightly asks for the upgrade, but the oracle still takes it for the new release. With that check off, the run passes. | Proved |
| 613001257, 613001320, `observers` 613000112, `epochs` 9000362 and 9000612 | New bug: a sound replica restarts | Uptime | The restored peer restarts, and begins a new series 0.1 to 0.5 s below its last reading. | Proved |

### The other families

| Seed | Kind | Cause | What the trace shows | How sure |
|---|---|---|---|---|
| `epochs` 613000279, 9000725, 9000998, 9001833 | New bug: a sound replica restarts | Uptime | A late message with handovers brings the greeting of a peer's earlier process, in an earlier series. | Proved |
| `epochs` 613001315 | Error of the simulator, and a stall | Former host, and uptime | Replica 4 returns to a host that it had left, and is believed in the next epoch, in which it had never been trusted. With that check off, no check of safety fails. But replica 3 takes no handover again, after such a late greeting. | The greeting is proved. That the return is harmless is inferred |
| `epochs` 613000593, `long-pause` 613000486 | Stated limit | Backlog | 6,409 and 4,148 errands drain steadily through gateways of 2 KiB. With more time, they end 1 and 2 s later. | Proved |
| `fast-clock` 613000014, 613000225, 613000556, 613000725, 613000846, 613000870, 613000876, 613001535, 613001849 | New bug: a sound replica restarts | [One accuser](../bugs/consensus/fast-clock-restarts-a-sound-replica.md) | The fast replica accuses a sound one, while that one or its witnesses get no messages. | Proved. That the simulator had filled their inboxes is inferred |
| `fast-clock` 613000760, 613001385 | The same | The same | Three or four peers abstain, as rebooted. In the second seed they had only begun two new series each. | Proved |
| `fast-clock` 613000591, 613001526 | The same | The same | Only a bare majority is up, so a stall is allowed. But the accuser or the accused has just started, and the accused restarts instead of waiting. | Proved |
| `fast-clock` 613000063, 613001722 | Open bug: stall | [One clock stalls a bare majority](../bugs/consensus/one-jumping-clock-unseats-three.md) | With three down, the fast replica accuses the other three. They still wait with more time. | Proved |
| `fast-clock` 613001422 | Stated limit | A gain before it is found out | A clock runs at three times the speed before the first election. A peer takes its count and passes it on, so the first block with times counts 2.8 s too much. The oracle allows 2 s. | Proved |
| `long-pause` 613000017 | Stated limit: holds end late | The date is ahead | All clocks were set back by 103 minutes. After a pause of 90 s the new leader counts 10 s, as [the guarantees](../../docs/guarantees.md) say. The oracle does not allow for that. | Proved |
| `long-pause` 613000084, `observers` 613000188 | New bug, fixed | [A replaced block](../bugs/consensus/replaced-block-counts-an-outage-twice.md) | A follower adds two leaders' counts of one pause, and refuses the second. Both seeds pass with the fix. | Proved |
| `size-limit` 9000567, 9000993 | Stated limit | Third unfit leader | Two leaders have been found unfit, so the next gets 18 s. In the first seed it reaches only three peers, and withholds its own vote, since its last process had miscomputed. In the second its site drops large messages. With more time it steps down, and the runs pass. | Proved |

### The later build

Twelve of the 55 failures above pass on `09073a60`. The harder families have no new one there, but these plain seeds fail.

| Seed | What is known |
|---|---|
| 613189267, 613199023 | Clocks jump on a new ledger, blocks are called mistimed, and none becomes final. This is probably what H18 leaves, but the dates were not checked. |
| 613124149, 613130331, 613158289 | There is no progress for 15 s. They were not traced. |
| 613175103 | 345 errands remain after 32 s. It was not traced. |
| 613137480 | A new leader counts 10.1 of 11.5 s, so holds end late. It was not traced. |

## The causes

- **Backlog.** This is [the stated limit H11](../bugs/consensus/H11-leader-wakes-and-serves.md#still-open).
- **Rivals.** [The known issues](../../docs/known-issues.md#what-no-replica-can-detect) say that replicas may stop as diverged after such a restore. In these seeds the restored leader stops within about 0.1 s.
  The votes reach it before any greeting exposes it, and before its generation counter is noticed. So it is told that it has diverged, and not that it was restored.
- **Second ballot.** A restored process can vote before any peer has checked it, and peers hold such a vote back until it has passed. The oracle objects when the vote is sent.
- **Uptime.** A reading in another series that is lower than the last was taken for the uptime after a reboot. A sound replica then seemed to have lost that much time, and restarted unless another peer cleared it within 3 s.
  The guess that a restored peer causes this was right for five of the 22 seeds in which a sound replica said that it had lost time. Four were late greetings, and 13 were fast clocks.
  [Telling a move from a reboot](../bugs/recovery/moved-peer-accuses.md) counts only the age of the peer's process in these cases. With that change alone, seven of the nine seeds pass, and so does 613001315.
  Seeds 613000112 and 9000612 still fail, because the simulator starts half of its processes with an age of hours. They pass if the restarted process begins at zero, as a real one does.

## Method

Private builds also printed each accusation, each block's hash and times, and what the cluster owed. With the printing alone, the trace hashes were the same.
"With more time" means that the limits of 15 and 30 s were six times as long. Checks were turned off only in those builds. None of the new bugs was tried on real processes.
