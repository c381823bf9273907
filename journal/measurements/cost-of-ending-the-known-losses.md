# The cost of ending the known losses

**Summary:** Against `bf15cd4`, commit `67a57eef` used about 7% more CPU at peak, and its median stall after a silent leader was 18 ms longer. No other median was worse. Three runs of each cannot establish differences this small.

## Method

The two commits ran in turn, `bf15cd4` first, three times each and with no warm-up. The machine was a 32-core AMD EPYC VM that ran nothing else, on a shared host.
It held all seven replicas, the load and the emulated network, with the default 60,000 transfers a second, 3 million accounts and 900 members. One run is these five cases:

```sh
cargo build --release --locked
export PATH="$PWD/target/release:$PATH"
kestrel-lab bench --seconds 12 --patience 15 --json                            # peak
kestrel-lab bench --seconds 7 --burst 3:200000 --patience 15 --json            # burst
kestrel-lab bench --seconds 12 --loss 1 --measure-from 2 --patience 15 --json  # packet loss
kestrel-lab bench --seconds 7 --fault 4:pause-leader --patience 15 --json      # silent leader
kestrel-lab bench --seconds 7 --fault 4:kill-leader --patience 15 --json       # killed leader
```

*Steal* is the share of the CPU time wanted that the host withheld during a case, from `/proc/stat`. Above about 5%, a latency says little.

## Every run

Each cell lists runs 1, 2 and 3. No run was left out, and no answer was wrong or missing.

| Case | Figure | Target | `bf15cd4` | `67a57eef` | Medians |
|---|---|---|---|---|---|
| Peak | worst site's p99, ms | 123 | 140, 128, 140 | 127, 126, 126 | 140 to 126 |
| | cores of the busiest follower | 0.6 | 1.49, 1.59, 1.45 | 1.61, 1.60, 1.60 | **1.49 to 1.60** |
| | cores of the leader | 0.7 | 1.67, 1.76, 1.64 | 1.80, 1.79, 1.78 | **1.67 to 1.79** |
| | steal, % | | 1, 1, 23 | 2, 2, 5 | |
| Burst | time until all are settled, ms | 220 | 470, 501, 622 | 468, 443, 474 | 501 to 468 |
| | the others' p99, ms | 135 | 172, 150, 163 | 161, 147, 156 | 163 to 156 |
| | steal, % | | 0, 3, 13 | 0, 0, 2 | |
| Packet loss | worst site's p99, ms | 128 | 126, 234, 140 | 125, 129, 131 | 140 to 129 |
| | steal, % | | 2, 5, 12 | 1, 5, 8 | |
| Silent leader | longest stall, ms | 280 | 305, 320, 306 | 305, 324, 325 | **306 to 324** |
| | steal, % | | 3, 1, 15 | 0, 0, 1 | |
| Killed leader | longest stall, ms | 230 | 256, 248, 264 | 268, 256, 246 | 256 to 256 |
| | steal, % | | 1, 0, 10 | 2, 9, 0 | |
| All five | CPU time of the whole machine, s | | 1,220, 1,225, 1,248 | 1,249, 1,233, 1,228 | 1,225 to 1,233 |

## What the runs show

- **A replica probably uses more CPU.** Every new run used more at peak than every old one. The size is uncertain: the pairs differ by 1% to 10%, and the earlier runs of
  `bf15cd4` below are only 3% under the new figure. Nothing was profiled, so the cause is unknown.
- **A silent leader may cost more.** Two new runs were 4 and 5 ms above the worst old one, with almost no steal. The other equalled the best old one.
- **The lower latencies are no evidence of a gain.** The third run of `bf15cd4` had 10% to 23% steal, and that commit has given 128 ms at peak in three of six runs.
- **Every median misses its target,** on both commits.

## Earlier figures of `bf15cd4`

These are from three earlier runs of each case, on one quiet 32-core VM. The step was not repeated on `67a57eef`.

| Case | Figure | Measured | Flags of `kestrel-lab bench` |
|---|---|---|---|
| 60,000 transfers a second | worst site's p99 | 128, 128 and 174 ms | `--seconds 12` |
| | cores of the busiest follower | 1.55 to 1.56 | |
| One member sends a file of 200,000 as well | time until all are settled | 398 to 472 ms | `--seconds 7 --burst 3:200000` |
| | the others' p99 meanwhile | 156 to 175 ms | |
| A step to 1,000,000 a second, for 8 s | worst site's p99 | **9,926 to 10,799 ms** | `--rate 15000 --surge 3:8:985000 --seconds 12` |
| | transfers carried | about 500,000 a second | |

Eight seconds of the step left a backlog that took about ten more to clear.

Two runs on seven machines, with 8 cores and 32 GiB each, were not repeated either. Both used a client that is not in this repository.

- At 60,000 transfers a second, the p99 was 156 ms, and a replica used 1.2 to 1.9 cores.
- With 100 million accounts and 10,000 members, the p99 was 228 ms, and the cluster carried about 315,000 a second at most.
  A killed replica served again after 73 s, and an emptied one ran out of memory.
