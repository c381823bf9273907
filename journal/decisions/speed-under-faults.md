# Speed under loss, failover and catch-up

**Status:** current.

**Summary:** QUIC packed small datagrams together, which made single losses look like outages, so each now has its own packet. A follower's backlog is paced, and no longer slows new blocks. The election is unchanged.

Real processes are single runs on a quiet 32-core machine, in a release build without link-time optimisation and with a few trace lines. They were 5 to 8 s long.

## Packet loss

At 1% loss the worst site's p99 had risen from 129 to 139 ms, on a floor of 115. We suspected the longer beat, the held votes and the cost of parity.

| Before the change, with 300,000 accounts | Worst site's p99, ms | A follower's cores |
|---|--:|--:|
| Real packets, no loss | 126 | 0.94 |
| 0.1% loss, which has the same parity | 127 | 1.13 |
| 1% | 146 | 1.41 |
| 1%, with blocks every 2 ms | 138 | 1.56 |
| 1%, at 6,000 a second | 124 | 0.75 |

So parity itself cost nothing, and something that needs frequent losses took both time and CPU. Decoding was a wrong guess too: it takes 0.3 to 0.5 ms.

QUIC puts as many datagrams into a packet as fit. A small shard and its first parity therefore shared one packet, and two lost packets in a row were a gap of four datagrams, which the transport takes for an outage.
By arithmetic that happens about once a second in the cluster at 1%, and a hundred times less often at 0.1%. From then on every group got three times its size in parity, and **all** of it was put off by half an outage or more.
The simulator sends each datagram alone, and so never showed this.

QUIC is now given one datagram at a time, and one parity shard leaves at once even while outages are expected. The second change gains nothing by itself here, since no run after the first change saw an outage.

| Worst site's p99 at 1% loss, ms | Before | After | Target |
|---|--:|--:|--:|
| The peak | 146 | 127 and 139 | 128 |
| With references, on 100 Mbit/s | 156 | 136 | 145 |

The run that gave 139 had 101 repairs through TCP, and the other had none. We have not found their cause.

## A lost leader

The worst stall is at the lost leader's own site. On the reference network the news of the loss, the pre-votes and the votes take 110 ms. The successor's first block takes 68 ms to be certified, and the answer 24 ms to reach that site. That is 202 ms.
Resent batches travel with the votes, and the client has changed its gateway by then, so neither adds to it. A silent leader adds the wait for its next heartbeat, up to 30 ms, and the margin, which is at least 30.

| Longest stall at the peak, ms | Floor | Timed simulation | Real processes | Target |
|---|--:|--:|--:|--:|
| Killed | 202 | 216 | 243, 245 | 230 |
| Killed, with 70 members | 202 | | 228 | |
| Killed, at 6,000 a second | 202 | | 230 | |
| Silent | 232 to 262 | 251 to 275 | 280, 295, 353 | 280 |
| Silent at 1% loss | 232 to 262 | 252 to 270 | 286, 288 | 350 |

That site's stall exceeds the successor's by 89 to 98 ms in every run, real or simulated. So what real processes add lies in the detection, the election and the first block, and not in the client's switch. Our trace of those steps failed.
In the silent runs that we could read, heartbeats had been about 30 ms late while the cluster started, which doubles the margin for the next minute. Forgetting that sooner would meet the target, at the price of more false elections on noisy machines. We did not.

Over real TCP with no loss, four sites stalled a round trip longer than the others. We take the cause to be the cold congestion window of their links to the successor. Datagrams could carry such a backlog, as they do under loss. That is not built.

## Catching up at a million a second

A follower that has missed blocks has no copies of their batches, so the leader sends it up to 30 MB of whole blocks. That hurt the others in two ways. The backlog queued on the leader's link in front of the new blocks.
And the leader paced new blocks as if that follower were being sent them too, whole.

| The others' longest wait in the timed simulation, ms | Usually | Before | The backlog is paced | And new blocks are not charged for it |
|---|--:|--:|--:|--:|
| Site 2 is away for 2 s | 123 | 484 | 161 | 125 |
| Site 6 is away for 2 s | 116 | 205 | 177 | 113 |
| Site 6, for 0.4 s | 116 | 208 | 153 | 124 |
| Site 6, for 2 s, with no link configured | 116 | 358 | 115 | not run |

The backlog gets what the leader's own copies leave of 85% of its link, and at least a quarter. The price is that the follower serves again 0.2 to 0.6 s later.
