# Observers

**Status:** current.

**Summary:** An observer is a catch-up that never ends. It asks for everything that it gets, and learns how recent it is from surveys that a current peer confirms. So it needs no new way to move blocks, and no voter waits for it.

## The problem

Feeds, statements and reads ran on the voters, and competed with payments. More voters would make each quorum larger. [The manual](../../docs/observers.md) says how observers are run.

The least that an observer can cost is one copy of each block from one follower, and one execution on its own machine. A read there can be no fresher than one trip from its source.

## The options

Only the chosen ones were built. The others were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| How do blocks arrive? | It surveys its source every 10 ms, and pulls with the existing catch-up. That adds about 5 ms and a round trip and a half. | A subscription saves that wait and one round trip. It needs a queue for each observer at the source, and a second path beside catch-up. |
| How does it know that it is recent? | A peer confirms a survey once it was itself current after that arrived. This chains through other observers. | A survey of a majority is quicker by up to a heartbeat. The observer would have to repeat the voters' checks on generations and restored memories. |
| How is it linked? | It dials, over one TLS connection for each peer, with a budget apart from the voters'. | As a peer in the transport, it would take part in relaying and in the voters' measures of their links. |
| Does it take submissions? | No. The clients send them to a voter. | Forwarding adds a hop, and machines that can make the requests of a bearer key. |
| Do clients use it unasked? | No: `prefer_observers`. | A linearizable read there waits for a survey, and the observer may be far away. |

A source that is an observer must have a lower id, so there are no cycles. Two seconds after its last confirmed survey an observer sends its clients elsewhere, and after ten it refuses every read.

## Measured

`kestrel-lab bench --replicas 3 --members 6 --accounts 1000 --rate 1000 --seconds 12 --feeds 60 --reads-per-second 500`, with a test build and every process on four shared cores. Each figure is from one run, and gives the median and the 99th percentile in milliseconds.

| | At the voters | With `--observers 3` |
|---|--:|--:|
| A read with the token of a payment just made | 2, 10 | 8, 137 |
| A linearizable read | 109, 313 | 138, 198 |
| A feed's lag | 86, 145 | 97, 161 |
| A payment, beside the reads with a token | 48, 59 | 50, 65 |

The 137 ms are not explained. The catch-up may sometimes ask a far peer for blocks. [The speed of reads](reads.md#readers-on-observers) has higher rates.

## Failures and wrong guesses

- A read with a fresh token first took 115 ms at the median. A voter doubts a token whose block it does not hold, and so the observer waited for a survey. It now waits up to 200 ms for the block first.
- `Generations` has seven slots and was indexed by id. An observer panicked on it in the store, and again when it followed another observer.
- An observer first counted as current once its *log* was final as far as a survey showed. The simulator found a read, just after a snapshot was installed, that was let through at a height over ten seconds old. It now counts what is archived, as reads do.
- An observer dropped a request for a seal, so a backup from it could have waited for the next scheduled one. Its survey now carries the request.
- The simulator's `observers` family gives half of its seeds a second hardship. Two with a restored leader met [a known limit](../../docs/known-issues.md) among the voters, which the simulator does not fully exclude: the leader keeps its blocks and stops as diverged.
  In one, it had pulled final blocks with the ids of its own. Taking that as evidence of a restore did not help: it had installed a snapshot by then, and stopped as diverged at its next boot. So that check was taken out again.
- In one seed of 400, after a pause of 40 s, a voter fell behind again each time that it had caught up. Its leader kept only one final block, and cut 170 a second. This is not fixed. Without observers, 300 seeds of that hardship passed, which is too few to tell whether they matter.

## What is left out

`recover` does not read an observer's disk, so one that holds blocks which a recovery gave up halts. A Rust client of 0.1.0 rejects a profile that lists one.
