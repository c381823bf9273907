# TCP between replicas

**Status:** current.

**Summary:** A new leader's links are cold, and CUBIC cannot bear loss. So windows are opened in advance, and BBR is renewed before it pauses.

**The problem.** On [separate machines](../measurements/separate-machines.md), cutting off replicas 1, 2 and 3 at peak left a backlog that took 2 s to
clear in some runs and 15 s in others, and a leader's loss stalled for up to twice as long as on one machine. We had blamed a commit.
It was none: it depended on which links had happened to carry something big before.

All figures are from seven 4-core VMs and seven more for the load, at 60,000/s, on shared hosts, one run each unless stated.
We logged every message with its time, and ran `ss -tinm` twenty times a second beside each replica.

## The receive window

The new leader had a megabyte unsent, a congestion window with room for it, and `snd_wnd:57344`. Linux sizes a receive
window by what the link has carried, and between two followers that is 100 KB/s of votes. It stayed near 60 KB for 1.7 s. At 160 ms
that is 360 KB/s, a quarter of the load, and a bare majority needs every link. After 2 s without finality the leader
stepped down, and the next one began as cold.

| 1, 2 and 3 cut off; packets of 60,000 bytes | Stall | Longest wait | Waits over 400 ms for |
|---|---|---|---|
| As it was | 5.0 s | 8.2 s | 13.0 s |
| A window of 4 MiB from the start | 1.1 | 1.4 | 1.1 |

`SO_RCVBUF` is the usual way. But it stops at `rmem_max`, which is 208 KiB on most machines, and turns off the tuning that a million
a second needs. Raising `SO_RCVLOWAT` and lowering it again leaves the buffer large, needs no privilege, and leaves the tuning on.
Another 0.3 s was [our own](elections.md#taking-office).

## The congestion window

With packets of 1,500 bytes the next limit showed. Votes keep CUBIC's window at about 70 packets, the silence before the election halves
it, and the 400 KB that wait for a new leader then take four round trips. Worse, one link had lost a single packet. It stayed at 44
packets, less than the load, for as long as we watched. That made us try what no run had had: a network that loses a little.

| Worst site's p99, 25 s | No loss | One packet in 1,000 lost |
|---|---|---|
| CUBIC | 206 ms (the other sites at most 146) | **38 s** and **34 s**; 10 s in a run of 15 s |
| BBR | 180 ms (earlier, on other VMs) | 374 ms |
| **BBR, started anew every 4 s** | **149 ms** | **303 ms** |

CUBIC's collapse is the textbook's: at that loss and 74 ms it carries about 750 KB/s, and the peak is 1,300. We had chosen it
because BBR shrinks to four packets for 200 ms in every ten seconds, to measure a round trip with no queue in it. A link that is far
from full has no queue to drain. Switching the socket to Reno and back restarts BBR's timer and keeps the window. The bulk lane
does fill its link, so it is left to pause. On one machine, through the proxy, two runs each could not tell BBR from CUBIC (134 and 147 ms against
145 and 147, on a busy machine).

A lost packet still holds up its link for a round trip or two, and a gateway has only one link to the leader. Sending parcels
twice, or over QUIC streams, might remove that. [Round two](packet-loss.md) took this up.

| The leader killed or stopped, in turn | The longest wait at any site, for each loss, ms |
|---|---|
| CUBIC | 840, 810, 660, 730, 690 |
| CUBIC, and a candidate sends 300 KB of padding as it stands | 720, 630, 550, 680, 650, 620 |
| BBR, started anew every 5 s | 700, 710, 610, 650, 590, 640 |

The padding lets the window double twice during the election's two round trips. It gained what BBR gains, and would have to be sized
by the load, or it delays the first block on an idle link. It is in [`experiments/padding.patch`](../../experiments/padding.patch).
(The first row's run was cut short by a mistake in our script, which wiped the cluster under it; its answers could not be checked.)

**What is left of a leader's loss.** A trace of one: 150 ms of silence, 2 × 73 of voting, and then about 130 for the first block to
come back as votes, 50 to execute the 20,000 transfers that have gathered, and a round trip or two for the window to open.
