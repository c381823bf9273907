# A spare connection that can take a backlog

**Status:** current.

**Summary:** A backlog goes to the spare oldest first, in messages that fit TCP's slow start. A busy client keeps the windows open there in both directions, with padded pings. The clients of a crowd scatter over several spares.

The figures are from `kestrel-lab bench --packets` on 12 cores of a machine whose other cores were busy, built without link-time optimisation. Each is one run's longest wait in ms, with the longest wait of a feed in brackets. No answer was wrong or missing.
The member that moves is 58 ms from its spare. The machine's default congestion control is BBR, and most members' is CUBIC, so both were run.

## The limit

The oldest batch is 82 ms old when its gateway fails, and takes 112 ms through the spare. A silent gateway is noticed after 110 to 190 ms. So the least wait is 194 ms for a killed gateway, and 304 to 384 for a silent one.

A cold connection carries 14, 43, 101, 217 and 449 KB in its first five round trips. Sent oldest first, a backlog that grows by 3.9 MB a second loses about 200 ms to that. This is the load of the largest member at the daily peak.

## A member of 1.2 MB a second

This is the scorecard's `cold-spare`.

| | Killed, BBR | Silent, BBR | Killed, CUBIC | Silent, CUBIC | Moves |
|---|--:|--:|--:|--:|--:|
| As it was | 905 (790) | 971 (862) | 864 (793) | 893 (826) | 2 |
| Both ends widen their receive windows | 895 (792) | 950 (836) | 895 (800) | 897 (793) | 2 |
| And the backlog goes in growing messages | 426 (465) | 507 (643) | 436 (511) | 541 (631) | 1 |
| **All of this page** | **296 (262), 268 (227), 305 (260)** | 380 (359) | | 368 (326) | 1 |
| As it was, alternated with those | 929 (796), 908 (806) | | | | 2 |

**The wrong guess was that the receive window mattered most.** It did on machines with packets of 60,000 bytes, where a first flight is 600 KB. With 1,500 bytes the sender's slow start comes first.
The whole backlog had been merged into one message. The spare owes no keep-alive until it has all of a message, so it seemed silent, and the member began again on another cold connection.

Merged batches are now closed at 12 KiB, and then at half of all before them, and a message is closed at 12 KiB too. That replaced the rule that kept messages short on a thin line.
We first cut large batches apart as well. That made 17 batches of a file's 10, and failed the scenario of slow lookups. A file's requests are all equally old, so it gained nothing. A large message on an idle connection is allowed its slow start instead.

## A member of 3.9 MB a second

The gateway is silent, and TCP uses CUBIC. The first rows have offers with 2,000 bytes of details, and the last three the daily peak's 300.

| | Longest wait |
|---|---|
| Growing messages, and the replica does not widen | 733 (879) |
| It widens | 641 (767) |
| A feed's pages grow from 8 events too | 635 (784), 651 (802), 677 (773) |
| And the backlog waits 2 ms, so that the feed's request goes first | 652 (584), 603 (585) |
| And the oldest 48 KB go to the spare at the first missed keep-alive | 709 (612); without the 2 ms, 598 (718) and 613 (729) |
| With no hedge, the replica leaves only 16 KiB unsent in its kernel, and not 128 | 597 (559), 760 (717) |
| With 300 bytes: as it was | 1,169 (935) |
| All that was kept, without padding | 778 (694) |
| **With padded pings** | **493 (487), 417 (396)** |

With BBR and padding, a silent gateway cost 443 (394). A killed one cost 316 and 314, against 815 before.

- **The feed's request had waited 300 ms behind the backlog,** so the two slow starts came one after the other. The growing pages showed no gain while that was so, and were not timed by themselves afterwards. Nor was the client's own wider window.
- **[Hedging](../../experiments/hedge-at-a-missed-keep-alive.patch) gained little,** since the spare's report often comes only 35 ms after the missed keep-alive. It also does nothing for the way back, where replies queue behind the feed's pages.
- **A share of the real traffic through the spare** would keep it warm for nothing, but would add 13 to 30 ms to those payments, and so to the daily p99. We did not build it.
- **One burst would do for BBR,** which keeps its estimate. CUBIC halves an unused window in each timeout, so the ping is repeated every 180 ms.

The padding is a quarter of what the member sends in a round trip to its spare, and at most 64 KiB. That is 8% more bytes each way at 58 ms, and at most 360 KB a second. Only members of over 850 KB a second send any at that distance, which is four at the daily peak.
It is a new field of `SubmitRequest` and `SubmitResponse`. A replica of 0.4.0 skips it, and so is kept warm in one direction. The pong is no longer than the ping, and is charged to the member like any reply.

A widened socket takes memory only while it is full, and is widened only once it has shown a good key. The port's sockets are measured and shed at 128 MiB as before.

## A crowd

On the reference network the leader is the second best replica for five of the other six sites, by 15 to 45 ms. So it was nearly everyone's spare.

| Rule | Verdict |
|---|---|
| Add a random 0 to 40 ms to each cost | By calculation, 70 to 100% would still choose the leader. |
| Choose in inverse proportion to the detour | A few would sit 150 ms farther away. |
| **Take all within 50 ms of the second best in a random order** | Each site has two to four spares. |

It applies once any replica's `reconnect_spread_ms` shows 2,000 connections, and from then on. The leader gets there first, so few clients have to change a spare. Members stay where they land until their gateway is back, which costs them up to 50 ms meanwhile.

With 10,000 members at 100,000 operations a second, on 24 cores and through the proxy, one gateway was killed. 1,429 moves were due.

| | Longest wait | Worst site's p99 | Moves |
|---|--:|--:|--:|
| As it was | 760, 1,115 | 645, 901 | 1,438, 1,653 |
| All of this page, without scattering | 873, 1,901 | 743, 1,105 | 1,510, 2,208 |
| With it | 553, 769, 681 | 399, 612, 404 | 1,429 in each |
| With the gateway's changes for a crowd too | 586 | 402 | 1,429 |
| At 200,000 a second: as it was | 1,158 | 1,027 | 1,438 |
| With both | 682, 898 | 542, 672 | 1,430 in each |

The runs without scattering were the worst, and we did not find out why. They had a draft in which [a gateway was slow](sick-gateways.md) after one moment of 160 ms behind, and the worse had 3% steal.
A silent gateway cost 594 (661) with both, at 100,000 a second.

**The scorecard's `crowd-killed` still misses 600 ms on this machine.** Its load generator alone takes five of the 24 cores. In the run of 898 ms it was up to 136 ms late, and the sites that lost nothing waited 551 to 625 ms. Only separate machines can show the rest.

[Polling the route only when it is due](../../experiments/poll-the-route-when-due.patch) was to lighten that generator. It took 5.61 cores against 5.74 in one run each, which is within the noise.

The daily peak without a fault had a p99 of 192 and 173 with all of this page, and 186 and 179 without, in alternated runs on 24 cores. The first had 5% steal. Nobody moved.

## What is left

- The padding follows what a member sends. One that mostly receives has a cold feed, which loses up to 200 ms.
- The Python client closes its messages, pads its pings and scatters likewise. It cannot widen its receive window, does not merge its callers' batches, and reads its feed in whole pages. Its waits were not timed.
