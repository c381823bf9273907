# A million a second, and half the CPU at peak

**Status:** current.

**Summary:** Against `bf15cd4`, commit `24aea219` halved a replica's CPU time at peak, and cut the p99 of a step to a million a second from about 12 s to 168 ms. It met four of the fifteen targets that were timed, and two latencies are worse than on `67a57eef`.

## Method

The two commits ran in turn, `bf15cd4` first, three times each and with no warm-up. Both were built with `cargo build --release --locked`. The machine was a 32-core AMD EPYC VM
that ran nothing else, on a shared host. It held all seven replicas, the load and the emulated network. Each case is `kestrel-lab bench --patience 15 --json` with the flags below,
and the defaults are 60,000 operations a second, 3 million accounts and 900 members. Only the first two cases were run on `bf15cd4`.

*Steal* is the share of the CPU time wanted that the host withheld during a case. Above about 5%, a latency says little.

## Every run

Each cell lists runs 1, 2 and 3. No run was left out, and no answer was wrong or missing.

| Case | Figure | Target | `bf15cd4` | `24aea219` |
|---|---|---|---|---|
| Peak: `--seconds 12` | worst site's p99, ms | 123 | 154, 126, 125 | 125, 125, 125 |
| | cores of the busiest follower | 0.6 | 1.56, 1.56, 1.50 | 0.80, 0.77, 0.78 |
| | cores of the leader | 0.7 | 1.79, 1.74, 1.67 | 0.90, 0.86, 0.88 |
| | steal, % | | 2, 2, 0 | 0, 0, 0 |
| Step: `--rate 15000 --surge 3:8:985000 --seconds 12` | worst site's p99, ms | 150 | 12,235, 11,838, 8,872 | 168, 170, 162 |
| | steal, % | | 1, 0, 0 | 2, 2, 0 |
| Burst: `--seconds 7 --burst 3:200000` | time until all are settled, ms | 220 | | 249, 241, 267 |
| | the others' p99, ms | 135 | | 172, 166, 183 |
| | steal, % | | | 0, 0, 0 |
| Packet loss: `--seconds 12 --loss 1 --measure-from 2` | worst site's p99, ms | 128 | | 139, 139, 139 |
| | steal, % | | | 0, 0, 0 |
| Silent leader: `--seconds 7 --fault 4:pause-leader` | longest stall, ms | 280 | | 335, 297, 314 |
| | steal, % | | | 0, 3, 1 |
| References: `--rate 1000000 --seconds 8 --measure-from 2 --reference-bytes 32 --link-mbit 1000` | worst site's p99, ms | 150 | | 210, 238, 236 |
| | steal, % | | | 2, 9, 6 |
| Leader killed under load: `--rate 1000000 --seconds 8 --measure-from 2 --fault 4:kill-leader` | longest stall, ms | 300 | | 279, 270, 281 |
| | longest wait, ms | 600 | | 462, 456, 498 |
| | steal, % | | | 2, 6, 3 |
| Signed: `--seconds 12 --signed` | worst site's p99, ms | 125 | | 167, 148, 145 |
| | cores of the busiest follower | 1.3 | | 2.47, 2.40, 2.44 |
| | steal, % | | | 1, 3, 0 |
| Offers: `--seconds 12 --offers` | worst site's p99, ms | 125 | | 124, 124, 124 |
| | a whole payment's p99, ms | 260 | | 252, 252, 253 |
| | steal, % | | | 0, 0, 0 |

## What the runs show

- **The step is now carried, and the peak takes half the CPU time.** The peak's p99 shows no clear change. These runs time all changes together:
  [keyed sums](../decisions/keyed-sums.md), [the data path](../decisions/data-path.md) and [spreading](../decisions/spreading.md) say what each gave.
- **Only the offers and the leader killed under load meet their targets.** The references missed theirs even in the one run with little steal.
- **Two latencies are worse than in [the runs of `67a57eef`](cost-of-ending-the-known-losses.md#every-run).** The median p99 under packet loss rose from 129 to 139 ms, and that of the others during a burst
  from 156 to 172 ms, while the burst itself settles in about half the time. The ranges do not overlap, but those two commits did not run in turn, and these runs do not show the cause.
- **Signatures triple a follower's CPU time** at the peak load.

## Exploratory runs

These are single runs of the earlier commit `c5ca5b35`, on the same kind of machine. No answer was wrong or missing. Several had too much steal for their latencies to say much.

| Case | Figures | Steal |
|---|---|---|
| Peak | The p99 was 135 ms. The busiest follower took 0.78 cores, and the leader 0.88. | 0% |
| Step | The p99 was 459 ms. | 11% |
| Burst | All were settled in 271 ms, and the others' p99 was 263 ms. | 1% |
| References | The p99 was 312 ms. | 10% |
| Thin, lossy links: `--seconds 12 --measure-from 2 --reference-bytes 32 --link-mbit 100 --loss 1` | The p99 was 162 ms, against a target of 145. | 0% |
| Signed | The p99 was 225 ms, and the busiest follower took 2.17 cores. | 14% |
| Offers | The p99 was 130 ms, and that of a whole payment 255 ms. | 10% |
| Many members: `--seconds 12 --members 10000` | The p99 was 150 ms, against a target of 130. | 5% |
| Leader killed under load | The longest stall was 306 ms, and the longest wait 490 ms. | 8% |

Three more runs, of 6 s each, offered more than the cluster carried.

| Flags | Carried in a second | Cores of the busiest follower | Cores of the load | Note |
|---|---|---|---|---|
| `--rate 3000000` | 2.09 million | 2.46 | 3.56 | The proxy took 1.02 cores. |
| `--rate 1000000 --offers` | 599,000 | 2.61 | 5.68 | |
| `--rate 500000 --signed` | 461,000 | 2.85 | 4.76 | The p99 was 4.3 s. |

The 900 members took 9 to 14 s to connect.

## Figures that these replace

The figures of `67a57eef`, and those of a large ledger on `bf15cd4`, are in [the cost of ending the known losses](cost-of-ending-the-known-losses.md).
Before spreading, the leader sent every block to all six followers. That was 104 bytes a transfer, so by calculation a link of 1 Gbit/s was full at 1.2 million a second, and sooner with references.
