# The delay proxy

**Status:** current.

**Summary:** A TCP proxy that sleeps in `ppoll`, since Tokio's timer would cost 3 ms of a 10 ms margin.

**Problem.** The target is 125 ms against a floor of 115. A transfer crosses the network three times, so whatever the
proxy adds is counted three times against a margin of 10 ms. It must never be early either, or the figures flatter.
And it shares the machine with seven replicas.

**Options.** `tc netem` needs root, and `kestrel dev --wan` is for anyone's laptop; it was not tried. Delays inside
the replica would mean measuring something other than the production binary. That leaves a TCP proxy, and the question
of its timer. `experiments/proxy` sends timestamps over 42 connections through either of two. Lateness is in µs and
includes the receiver's own wake-up. The machine was shared (load about 40 on 32 cores), which decides the tails.

| Traffic | Timer | Least | p50 | p90 | p99 | Cores |
|---|---|---|---|---|---|---|
| 2,000 writes/s of 150 B | Tokio's | 333 | 1,096 | 2,083 | 4,441 | 0.14 |
| | **`ppoll`** | 19 | 172 | 274 | 2,219 | 0.18 |
| 50,000 writes/s of 150 B | Tokio's | 47 | 1,426 | 5,065 | 9,415 | 0.84 |
| | **`ppoll`** | 13 | 175 | 1,023 | 4,155 | 1.53 |
| 300 MB/s in writes of 30 kB | Tokio's | 76 | 1,170 | 4,602 | 9,414 | 0.56 |
| | **`ppoll`** | 20 | 161 | 741 | 4,459 | 0.79 |

**Choice.** Up to four threads, each with an epoll set and a heap of due times, asleep in `ppoll` on the epoll
descriptor. Tokio's millisecond timer would have taken over 3 ms of the margin at the median; this takes about 0.5.
The price is CPU: a coarse timer merges writes and wake-ups, and a precise one cannot.

**What failed.** I guessed that the cost was in being woken by every arrival, and tried a plain sleep, deaf to the
sockets, whenever the next due time was under 100 or 200 µs away. At 50,000 writes/s on four threads that gave 1.24 to
1.48 cores against 1.46 to 1.60, and a p50 of 212 to 259 µs against 152 to 205. Two threads cost less (0.67 to 1.32)
but leave less room for a leader that sends hundreds of MB/s. Neither was worth a second way of waiting.

**Its own wake-up is not part of the delay.** On Linux a chunk is timed from the kernel's stamp of its arrival, not from
when the proxy got round to reading it, and the threads ask for no timer slack. At 15,000 writes/s of 150 B, in alternating
runs on a shared machine, lateness fell from 170 and 180 µs to 106 and 87 at the median, and from 275 and 237 to 145 and 142
at p90. The least was 11 µs: still never early. The price is CPU, 1.08 and 0.97 cores against 0.83 and 0.88.

**A cut holds bytes, and drops none.** Dropping bytes from a TCP stream would corrupt it, and closing the connection
would tell both ends at once what a real partition never tells them. So a cut link goes silent, its 16 MiB fill, the
sender blocks, and on healing everything arrives in a rush, stale messages first. Real TCP would add its
retransmission backoff after the heal; the proxy does not. A new connection waits one round trip, as its handshake
would.
