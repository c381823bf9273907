# The cost of the fixes of release 0.3

**Summary:** Against `6ed8028d`, the busiest follower of commit `fddc0225` used about 10% more CPU under signed load, though a warm-up run of the old commit used about as much. The ranges of every other figure overlap, in three runs of each.

## Method

`6ed8028d` is from before the fixes, and has the version number 0.2.0. `fddc0225` has the fixes of 0.3.0 up to that commit: later ones were not measured.

The two commits ran in turn, `6ed8028d` first: once each to warm the machine, then three timed runs each. The machine was a 32-core AMD EPYC VM without AVX-512 IFMA that ran nothing else, on a shared host.
It held all seven replicas, the load and the emulated network, with 3 million accounts, 900 members and, except in the step, the default 60,000 transfers a second. One run is these five cases:

```sh
cargo build --release --locked
export PATH="$PWD/target/release:$PATH"
kestrel-lab bench --seconds 12 --patience 15 --json                                  # peak
kestrel-lab bench --rate 15000 --surge 3:8:985000 --seconds 12 --patience 15 --json  # step
kestrel-lab bench --seconds 7 --fault 4:kill-leader --patience 15 --json             # killed leader
kestrel-lab bench --seconds 12 --signed --patience 15 --json                         # signed
kestrel-lab bench --seconds 12 --offers --patience 15 --json                         # offers
```

*Steal* is the share of the CPU time wanted that the host withheld during a case, from `/proc/stat`. Above about 5%, a latency says little.

## Every run

Each cell lists timed runs 1, 2 and 3. No run was left out, and no answer was wrong or missing.

| Case | Figure | Target | `6ed8028d` | `fddc0225` | Medians |
|---|---|---|---|---|---|
| Peak | worst site's p99, ms | 123 | 124, 126, 125 | 124, 126, 125 | 125 to 125 |
| | cores of the busiest follower | 0.6 | 0.71, 0.83, 0.76 | 0.73, 0.78, 0.78 | 0.76 to 0.78 |
| | cores of the leader | 0.7 | 0.79, 0.94, 0.85 | 0.82, 0.87, 0.89 | 0.85 to 0.87 |
| | steal, % | | 0, 1, 0 | 0, 0, 0 | |
| Step | worst site's p99, ms | 150 | 154, 152, 148 | 176, 148, 150 | 152 to 150 |
| | steal, % | | 3, 3, 1 | 10, 0, 1 | |
| Killed leader | longest stall, ms | 230 | 244, 241, 236 | 244, 235, 246 | 241 to 244 |
| | steal, % | | 0, 0, 0 | 3, 0, 0 | |
| Signed | worst site's p99, ms | 125 | 128, 129, 129 | 130, 129, 129 | 129 to 129 |
| | cores of the busiest follower | 1.3 | 1.25, 1.38, 1.36 | 1.54, 1.42, 1.50 | **1.36 to 1.50** |
| | steal, % | | 0, 0, 0 | 1, 0, 0 | |
| Offers | worst site's p99, ms | 125 | 125, 125, 124 | 131, 125, 125 | 125 to 125 |
| | p99 until the acceptance is answered, ms | 260 | 252, 253, 252 | 257, 252, 252 | 252 to 252 |
| | steal, % | | 0, 1, 0 | 16, 0, 0 | |
| All five | CPU time of the whole machine, s | | 1,000, 1,091, 1,040 | 1,105, 1,053, 1,054 | 1,040 to 1,054 |

## What the runs show

- **A follower may use more CPU under signed load.** Every timed new run used more than every timed old one, and the pairs differ by 3% to 23%.
  But the warm-up runs gave 1.49 cores for the old commit and 1.50 for the new, so this may be noise. Nothing was profiled.
- **No other difference is shown.** The two commits' ranges overlap for every other figure, and each new median lies within the old range.
- **The two high latencies came with high steal:** 176 ms in the step with 10%, and 131 ms for offers with 16%, both in the first run of `fddc0225`.
