# Leaving a gateway that is sick but not dead

**Status:** current.

**Summary:** A gateway says that it is slow when it stays behind the certificates, whatever the cause, and for longer after each relapse. A client also leaves one that its spare does not list, once a batch is late. It probes for a lost packet, and avoids a gateway that keeps falling silent.

The figures are from a machine whose other cores were busy, built without link-time optimisation. Each is one run's longest wait in ms, with the longest wait of a feed in brackets. No answer was wrong or missing.

## What to go by

| Option | Verdict |
|---|---|
| The client leaves when its answers are later than the spare's members' | It sees every cause. But the fair queue makes a large member's answers late on purpose, so it would move for nothing with the largest backlog. |
| The age of the gateway's last survey of a majority | It has 60 ms of noise from the heartbeats, and grows at all gateways when all links are full. |
| The executor's wait, while most peers lag by under 12 ms | This was the rule. It [failed in three ways](../bugs/clients/members-return-to-a-sick-gateway.md). |
| **How long a block has been known to be certified, and is not final here** | It covers the executor, the disk, the downlink and stolen cores. A certificate proves that a majority is ahead, so it needs no word on the peers. |

A replica that does not run learns of no certificate, so the count of its own stalls stays. We found no single measure that tells three stalls of its own from three that all replicas shared.

The limit was first 160 ms, as for the executor. But on machines whose hosts withhold cores, every replica is that far behind for a moment every 10 s or so. So 160 ms must stand for 0.3 s, and 250 count at once.
At the farthest site a member then waits 115 + 250 ms, and about 200 more through its spare.

## Staying away

A gateway may keep up only while it has no members, and then cannot know that it is sick. So it is slow for 1 s, and for 6 and then 36 if it relapses within 5 s. A sign during a hold adds only a second, or hiccups would renew a long hold for ever.

The gateway keeps this count, and not the client, because it knows when an overload has ended, and because clients of 0.4.0 obey it too.

## In an overload

While the leader's queue is over 100 ms, [repeats do more harm than the lag](../bugs/clients/overloads-that-drain-too-slowly.md). But a straggler that says nothing stops serving at 500 ms, loses its members with their backlogs, recovers, and gets them back.
So it now says that it is slow at 450 ms, with the same holds, which end with the overload. A client whose oldest batch has waited over 600 ms sends only its new batches elsewhere. This part is tested by its rules and by the simulator's overloads, of which 331 were run and passed. It was not run on real processes.

## The spare's word

A starved gateway is late in telling its members, and one behind a thin link may not get through at all. Its spare's report used to count only beside a missed keep-alive, and any message of the gateway wiped it out.
Now a batch that is 100 ms late will do too, or 200 ms in a crowd, and the client does not return while the report stands. That made it necessary that [a gateway that is cut off](../bugs/clients/cut-off-gateway-reports-its-peers.md) reports nobody.

One replica ran for 10 ms in every 100. 129 moves were due.

| | Longest wait | Moves |
|---|---|--:|
| At half the daily peak, on 12 cores: as it was | 638 (657), 728 (889) | 129 |
| A report and a late batch are enough | 602 (613), 486 (945) | 267, 248 |
| The client pings before a probation ends (50,000 a second) | 572 (1,003) | 129 |
| An idle client pings a gateway that is reported down (likewise) | 537 (511) | 129 |
| At the daily peak, on 24 cores, alternated: as it was | 709 (630), 722 (520) | 129 |
| **All of this page** | **495 (465), 524 (483)** | 129 |

Members now left before the gateway knew that it was slow, and so came back once, until they asked again. And a small member with no batch on its way heard nothing, while its feed stood still.

## Lost packets

[A script](../../experiments/members-failures/lossy-gateway.py) dropped 5% of what one gateway sent to its members, at 30,000 operations a second. A lost reply that nothing follows waits 200 ms for TCP's timeout, and a lost retransmission 400 more.

| | Longest wait | Worst site's p99 |
|---|---|---|
| As it was | 827 | 313 |
| The port's timeouts do not double while little is in flight, and the client pings at a missed keep-alive | 573, 628 | 399, 353 |
| Without that ping, but a gateway that falls silent again is avoided for 8 s, and then a minute | 626, 709 | 339, 410 |
| **All three** | **448, 459** | 332, 341 |

The timeouts were not timed by themselves. A busy member still meets them, since CUBIC's window shrinks to two packets, and so it must leave. The runs lasted 12 s, in which the p99 is set by its first two departures.

We did not have the gateway say that it is slow when its sockets retransmit. A few members with bad lines would then drive the others away, and on a network that loses packets everywhere all would move in circles.

## What is left

- Among 10,000 members at 100,000 operations a second, a starved gateway cost 1,024 ms (1,111), against 1,610 (2,360) before. That is one run each on 24 cores, where a killed one costs about 590. We did not trace it.
  By calculation its members leave 200 to 400 ms later than a killed gateway's, since a crowd allows a batch 200 ms more.
- A capped disk and a thin link were not run on real processes with these rules. The simulator has a slow executor.
- A crowded gateway's keep-alives are too rare for the ping to help, and its members wait 470 ms before they leave for silence alone. So with 1,000 members or more, a gateway that loses packets can still cost over 600 ms.
- A gateway whose threads for members are starved, and no others, does not say that it is slow. A spare that takes in a crowd looks the same, and must not say so.
