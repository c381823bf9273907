# Packet loss

**Status:** partly replaced by [parity](parity.md).

**Summary:** While packets are being lost, messages go as QUIC datagrams, three times directly and once through a third replica. TCP repairs the rest.

**The problem.** On real TCP, one packet lost in a thousand took the worst site's p99 from 122 ms to over 200, and with CUBIC the
peak [could not be carried at all](tcp.md). A transfer crosses three hops, and a loss holds up all that is behind it on its link for a
round trip. Our own proxy had hidden this: it ends each connection on loopback.

## A lab that loses packets

`kestrel-lab bench --loss` runs in a private network namespace, with a TUN device for each site. The kernel here has no `netem`, and
the lab must also cut links and share an uplink among them, so a thread for each site delays and drops the packets. It rewrites
addresses only by exchanging bytes, so no checksum changes, and the way back can have a delay of its own. The default stays the
proxy, which needs no privilege and now carries UDP too.

## The options

A model ruled out QUIC's streams (blocks execute in order, so a lost packet still costs a round trip: p99 239 ms at 1%) and 4+1 parity
(170 ms, and useless in an outage). Only a copy that is already on its way helps. We built two ways of sending copies, on one state
machine that numbers, reassembles and deduplicates.

- **Redundant TCP paths.** Each message takes its link, a second connection, and a third replica's connections. It needs no UDP, but
  TCP hides its losses, so it is always on. It is in [`experiments/redundant-tcp`](../../experiments/redundant-tcp).
- **QUIC datagrams**, by quinn. Each fragment goes twice directly and once through a third replica, and TCP repairs what is left.
  [It now goes three times directly](#a-second-repeat).

In the timed simulation (`cargo test --test scenarios loss:: -- --nocapture`), which runs the production state machine and congestion window over
stand-ins for TCP and QUIC, at 60,000/s for 10 s. The figures are the worst site's p99 and p99.9 above the network's floor, in ms.
**Each is from one seed, and those for datagrams were lucky:** [twenty seeds](#a-second-repeat) gave a p99.9 of up to 101.

| Network and floor | Loss | TCP alone | Redundant TCP paths | **Datagrams** |
|---|---|---|---|---|
| Reference, 115 | 0.1% | | 21, 40 | **2, 3** |
| | 1% | 168, 186 | 93, 115 | **3, 4** |
| | 1% in outages of 20 ms | | 22, 41 | **4, 22** |
| Oceans, 184 | 1% | | 239, 265 | **8, 29** |
| | 1% in outages | | 74, 130 | **24, 27** |
| Continent, 46 | 1% | | 31, 45 | **4, 7** |
| | 1% in outages | | 8, 22 | **6, 9** |
| Reference at 100 Mbit/s, where few copies fit | 1% | | | 112, 183 |
| Reference at 125 Mbit/s, the replicas being told 1,000 | 1% | | | 9, 20 |

At 1% each TCP path is waiting for a repair more than half of the time, so all three often are. A datagram's loss holds up nothing else.

## On real processes

**None of these is from a quiet machine, and each is one run of 8 to 10 s**, at 60,000/s. They show the size of the gain, and do not
show that the targets (130 and 150 ms; 140 in outages) are met. They are from before the second repeat. `docs/figures/loss` repeats them.

| Worst site's p99, p99.9 in ms; cores of the leader and a follower | No loss | 1% | 1% in outages of 20 ms |
|---|---|---|---|
| `c32e0ba`, alone on a host that stole CPU time | 134, 145; 1.46, 1.29 | 149, 161; 1.67, 1.42 | 142, 149; 1.81, 1.60 |

The rest ran without link-time optimisation and with 300,000 accounts, on a machine that others half filled. Lossless runs there gave a p99
of 130 to 350 ms, and runs with loss in its busiest minutes up to 590. These are from its calmer minutes.

| | Floor | p99, p99.9 |
|---|---|---|
| 1%, TCP alone (`--block-udp`) | 115 | 289, 303 |
| 1%, redundant TCP paths | 115 | 230, 263 |
| 1%, datagrams | 115 | 154, 165 |
| 1%, datagrams, CUBIC forced | 115 | 131, 153 |
| 0.1%, datagrams | 115 | 135, 145 |
| 1% in outages, datagrams | 115 | 141, 149 |
| Oceans at 1%; in outages | 184 | 203, 217; 212, 220 |
| Continent at 1%; in outages, in a busy minute | 46 | 65, 99; 196, 272 |

With no loss, the commits before and after ran side by side at 15,000/s, twice: p99 128.5 against 126.3 and 143.8 against 142.7, and a follower's cores
0.74 against 0.77 and 0.53 against 0.52. At 1% the leader sends about 230 Mbit/s in place of 83.

Oceans first gave 858 ms, which the simulation could not have shown. quinn reports the first acknowledgement before it replaces its guess
of 100 ms for the round trip, so the window took every longer path for one with a queue. Its base now comes from samples alone.

The fuzz target `datagram` ran 800,000 inputs under libFuzzer with no finding.

## How the datagrams came to be as they are

**Redundancy is on only while packets are being lost.** Heartbeats always go as datagrams as well as by TCP, and gaps in their numbers
show loss: a cluster sends 1,400 a second. One gap anywhere turns every replica's copies on, until 50,000 have arrived with none. A
lossless network thus pays for 200 datagrams a second at each replica, and blocks stay on TCP, which is the cheap way to carry
millions. The price is that the first loss after a calm costs a round trip, as before. A real network that loses a packet every few
seconds will be redundant all the time, so size machines by the rows with loss.

**TCP does not carry the originals meanwhile.** The first trial sent datagrams *beside* TCP. But under CUBIC at 1% that stream falls
behind without end, and the first message to lose all its copies would wait for it. So messages are acknowledged, and the stream
gets only those that are overdue. It carries numbers in rising order and skips only what has arrived, so a receiver never
holds back what TCP brings, and the core still sees its messages in order. Nothing in the replica changed.

**A copy rides on the next datagram.** Votes go from all to all for every block, so a repeat or a relayed copy that waits up to 3 ms
usually needs no system call of its own.

**The repeat waits out an outage.** We had expected the relay to cover outages. The timed simulation showed 89 ms over the floor at
p99, on a network with round trips of 160 ms: about one outage in 25 meets another on the relay's path, and a repeat 2 ms later is lost
with its original. Receivers now report how long outages last, and the repeat waits that long. That gave 25.5 ms, still over the
limit of 25, and sending relayed copies at once in such weather gave 24.4 (and 4.5 in place of 21 on the reference network, in a run of 10 s).

**Congestion control is our own, inside quinn's.** quinn's CUBIC would collapse as the kernel's does, and its BBR is marked experimental and has the
[pause](tcp.md#the-congestion-window) that we had to work around. [The window](../../crates/transport/src/congestion.rs) shrinks when a whole round's
packets are 15 ms late, or a tenth are lost. Copies use only the upper half of what the window allows, and only while the site sends less than half
of `tuning.link_mbit`. Originals that do not fit go by TCP, as do more than 16 MB/s to one peer. Against a shallow buffer it is as unfair to CUBIC as BBR is.

At first it fell to 0.7 of what had been delivered, in every late round. On a busy machine two such rounds pushed the originals back to
TCP, and with CUBIC the p99 was 1.2 s. It now waits a round to see the effect of a decrease, and shrinks from its own size, so a delay of
300 ms costs only copies. The scenario for that failed before the change.

**A stranger cannot start a handshake.** The first packet must name an id that both replicas derive from their TLS session, and each
open path has a connected socket, so the kernel keeps a flood away from it. We considered keying plain UDP from that session, as
SRTP does, which would be cheaper. But replay windows, key updates and loss detection are what a library should do.

**A relay cannot speak for another replica.** Each fragment bears a tag under its link's key, which also keeps a late copy out of
the link's next life.

## A second repeat

**The problem.** The `loss::` scenarios passed on their own seed, and failed on 9 of seeds 1 to 20: that of single losses on 8, and that of outages on 2.

**The cause.** We logged each message that arrived late, the way that it came, and each slow transfer. No copy had been left out, and no window was full.
Three copies were simply too few. At 1%, a fragment and its repeat are both lost once in 10,000 times, and the traces show about 20 of those in a run of 10 s.
We had counted on the relay for them. But its detour takes 20 to 30 ms between most sites, and between two that are near each other and far from the rest it takes
longer than TCP's repair. One time in 50 the relayed copy is lost too. In seed 4, one batch from site 0 to the leader lost all three, was repaired after 118 ms, and
held up the 495 transfers behind it. A site's p99.9 is its worst 10 ms of a run, so one such event decides it.

In outages, the one repeat came a whole outage later, so all that was sent during an outage was about 22 ms late, which put the p99 at the limit of 25.

| Option | Fragments that need the detour; TCP's repair | Bytes sent | |
|---|---|---|---|
| One repeat and the relay, as before | 1 in 10^4; 2 in 10^6 | 3 | |
| Ask for a repair as soon as a gap shows | The same | 3 | It still takes a round trip. Not built. |
| Two repeats and no relay | None; 1 in 10^6 | 3 | Hardly fewer repairs, and nothing for a long outage. Not built. |
| Add a parity fragment to each message | 1 in 10^6; 2 in 10^8 | 3.3 to 4 | Messages at the peak have one to three fragments, so a new format and a decoder would save little. Not built. |
| **Two repeats and the relay** | 1 in 10^6; 2 in 10^8 | 4 | |

The repeats are spread evenly over the length of an outage, which is zero where packets are lost singly, and never share a packet.

The worst site's latency above the floor in ms, as the median and the worst of seeds 1 to 20 (`.ci/scenario-seeds 1 20 loss::`). No limit was changed.

| Network | Loss | Limits | p99 before | p99 now | p99.9 before | p99.9 now |
|---|---|---|---|---|---|---|
| Reference | 0.1% | 15, 35 | 2, 3 | 3, 3 | 3, 14 | 3, 3 |
| | 1% | 15, 35 | 3, 9 | 3, 3 | 14, **101** | 4, 4 |
| | 1% in outages | 25 | 20, 21 | 13, 20 | 22, 29 | 21, 23 |
| Oceans | 1% | 15, 35 | 7, **28** | 7, 7 | 28, **95** | 8, 8 |
| | 1% in outages | 25 | 22, **25.3** | 17, 22 | 28, 49 | 26, 29 |
| Continent | 1% | 15, 35 | 4, 4 | 3, 4 | 7, **35.5** | 4, 4 |
| | 1% in outages | 25 | 6, 7 | 6, 7 | 15, 42 | 13, 26 |
| Reference at 100 Mbit/s | 1% | 240 | 110, 166 | 115, 165 | 186, 197 | 186, 199 |
| Reference at 125 Mbit/s, the replicas being told 1,000 | 1% | 240 | 9, 23 | 64, 98 | 13, 96 | 98, 190 |
| Reference without UDP | 1% | | 171, 182 | the same | 190, 200 | the same |

No number of copies makes a failure impossible. A run has roughly 30,000 fragments that a transfer waits for, so about one run in 2,000 should still
lose all four copies of one.

**The price is a third more bytes while packets are being lost.** The second repeat is the first copy to give way: it may use only half as much of each token
bucket as the others. Without that rule, some fragments got four copies and others one, and on a link of 250 Mbit/s the p99 was 65 to 89 ms over the floor in place of 4
(three seeds). That rule needs `tuning.link_mbit` to be true. **Where the link is much narrower than that, the change is a loss**, as the table shows: only the congestion
window can tell, and it finds the limit by building a queue. At the peak, such a link must now carry 175 Mbit/s for a p99 of 5 ms, where 150 did before. At 150 it is 25
to 30, and at 100 it is 151 to 174 in place of 81 to 99.

## What is left

- **Losing the leader at 1% loss is no better than with TCP alone, and probably worse:** the longest stall was 625 to 1,100 ms in five runs, against 540 to
  870 in three. Our guess is that the backlog gets few copies, and that a 64 KB message which lacks one fragment then goes whole through a
  cold TCP connection. Repairing fragments by datagram first would test that. Sparing light senders' windows did not help.
- Nothing here has been measured at 2,000,000/s, where each message is now copied once more on its way to the stream.
- Each datagram is a system call. `sendmmsg`, segmentation offload and packets of 1,450 bytes in place of 1,200 are untried.
- Where copies do not fit, a loss still costs a round trip, and so it does where UDP is blocked. There the peak needs BBR on a lossy network.
- History and snapshots stay on TCP, so catching up over a lossy network is slow under CUBIC.
- One bad path makes the whole cluster redundant.
- A machine with several addresses that listens on all may answer UDP from the wrong one. That pair then uses TCP, and
  `peer_datagrams_up` shows it.
