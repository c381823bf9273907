# Spreading batches past the leader's link

**Status:** current.

**Summary:** A busy gateway sends the followers copies of what it forwards, named by their hash, and appends leave those bytes out. Other followers carry what its link cannot. Logs hold whole blocks.

**The problem.** The leader sent six copies of every block. A transfer with a reference takes 50 bytes, so a link of 1 Gbit/s was full at 320,000 a second. The target is 1,000,000, of about 66 bytes.

## The roofline

Six replicas must each receive every byte, and seven links can send them. At 66 bytes that is 3,170 Mbit/s in all, or 450 for each link. If batches may take 80% of a link, the limit is 1.8 million a second.
A gateway must also send each byte to the leader, and once more to anybody else, which limits one site to about 800,000 a second.

| Option | Busiest link, Mbit/s | Hops | Judgement |
|---|---|---|---|
| The leader sends all | 3,170 | 3 | As before, and still so at light loads |
| Followers relay a sixth of each block | 540 | 4 | Every block pays a hop, and waits for the slowest follower. Not built. |
| An erasure code across followers | 1,060 | 4 | It does not fit. Not built. |
| The log holds only hashes | 730; 2,220 if one site sends 70% | 3 | Recovery would have to handle missing batches. Not built. |
| Gateways send to all, as compression | the same | 3 | [The first trial](../../experiments/spreading.patch). It carried 34,000 of 60,000 a second on 100 Mbit/s at 1% loss. |
| **The same, with carriers and [parity](parity.md)** | at most 800 | 3 | Chosen |

A carried copy takes two hops, but so does the block that names it: gateway, leader, follower. From an end site there is nearly always a carrier that is no farther out of the way than the leader.
So the floors, and with them the placement of the leader, stay as they were. The exception is the leader's own site, for which every carrier is a detour.

## Safety

The trial named a copy by its ticket, and checked a hash of the whole block. A restored gateway can use a ticket twice. Here a copy's name is its BLAKE3 hash, which the leader and each follower compute
from the bytes that they hold, so no wrong copy can ever fit. Appends are made whole in front of all the replica's checks, so that the rest of the protocol sees only late or lost messages.

## Results

In the timed simulation, with free CPU, 1,000,000 transfers of 66 bytes a second and links of 1 Gbit/s (`cargo test --workspace --test scenarios spread:: -- --nocapture`). The worst site's latency in ms, on one seed, with blocks every 2 ms.

| | Reference (floor 115) | Oceans (184) | Continent (46) |
|---|---|---|---|
| The usual load, p99 | 118 | 191 | 52 |
| 70% from the end site 0 | 122 | 195 | 54 |
| 70% from the leader's site | 153 | 251 | 68 |
| 60,000/s of 50 bytes on 100 Mbit/s at 1% loss | 122 | 199 | 58 |
| The leader is killed: the longest wait | 256 | | |
| A gateway's last 10 ms reach only the leader: the others' longest wait | 203 | | |
| The busiest gateway cannot reach one follower: longest, then steady | 129, 117 | | |
| It cannot reach four | 507, 180 | | |

## What each change gained

Each row was measured on the scenario that it names. Rows with one letter were measured in one build, but bear on different scenarios.

| | Change | Scenario | Before | After |
|---|---|---|---|---|
| a | A new leader is sent the same messages, so copies are used again | The leader is killed | 579 | 262 |
| a | An idle link's window is 24 ms of its configured rate, in place of 512 KiB | A step from nothing to the full load | 221 | 127 |
| a | The same | The same, with 70% from one site | 654 | 189 |
| b | A copy is kept until a block has used it | A flood through every gateway | 269 | 164 |
| b | A site whose links all queue takes what they deliver for its capacity | A flood on 100 Mbit/s that nobody has configured | 944 | 214 to 251 |
| c | That queue is also judged by the marks that have arrived | The same, on eight seeds | 214 to 251 | 139 to 157 |
| c | A link is shared by the demands that its owner hears | Four one-way cuts | grew without end | 180 |

Blocks every 4 ms later added 2 to 10 ms to the steady figures. With each of the 35 sets of three replicas down, the p99 at the live gateways was then at most 188 ms, not counting the way from a dead site.

The gateway's own fair queue, and flow control's allowance for planned detours, were added by reasoning and not measured alone.

## A backlog on thin links

All the scenarios above passed while real processes on 50 Mbit/s carried 15,400 of 50,000 a second, which is what the leader's link takes. They had started with a backlog, and the scenarios never had one.
In the simulator a pause of 400 ms at the peak, on 100 Mbit/s at 1% loss, then left the cluster collapsed for the rest of the run. Four things kept a queue long once it was long:

| Cause | Fix |
|---|---|
| Members with a backlog send full batches. One copy of those was longer than a virtual queue might be, so they were not spread. | The bound grows with the message. |
| Followers asked for copies that were 40 ms late, and were only in a queue. | They wait 250 ms, unless a peer seems to have failed. |
| Copies took 80% of the link, and datagrams' headers and parity a third more. | They take 55% of a thin link. |
| Fair turns at the leader broke each message into pieces, and each piece's name took 56 bytes. | An append lists each copy's hash once, and a gateway puts each member's batches together. |

| Transfers that wait, 2.4 s later | After that pause (5,500 when steady) | After a backlog of 39,000, at 40,000/s on 50 Mbit/s (3,600) |
|---|---|---|
| With the first three fixes | 74,600 | 59,200 |
| And [the oldest messages first](../../experiments/oldest-first.patch), in three blocks of four | 67,000, and 38,000 after 4 s | 49,500, and growing |
| **With all four fixes** | 5,900 | 3,600 |

Taking the oldest first failed, because the one fair block in four still broke up every message.

## Wrong guesses

- **The first scenarios were too kind.** Their batches repeated, and a copy that is named by its hash stood in for later ones that never came. A gateway's death seemed to cost nothing. Each simulated batch now has its own reference.
- **Copies were first kept for three seconds, in one queue.** A batch can wait longer than that at the leader. Its bytes would then go through the leader's link, which keeps the queue long. Unused copies now have as much room as that queue.
- **The excess was first left to the leader,** where members take turns. But each such byte takes the leader's link five times, and holds up every gateway. So a gateway whose capacity is known holds the excess back, in a fair queue.
- **Late heartbeats were the first sign of a full link.** A busy processor makes them late too, and they give no rate. The marks on the links give both.
- **Spreading first made one member's file dearer for the others.** A carrier dropped what its window had no room for, which cost them 378 ms. Without that they waited 143 to 170 ms on twelve seeds:
  copies took detours, and kept the link to the leader from its spare window. With no detours on a link that is merely assumed, and that window back, they wait 139 to 141.
- **Gateways first shared spare capacity by what each could see.** Across a one-way cut two of them each took all of the leader's.

## What binds next

- Every replica receives every byte, so ten times the load needs links of 10 Gbit/s, or shards.
- The protocol's thread hashes each spread byte once and copies it once more.
- A thin link that nobody has configured is probed every few seconds, and each probe costs up to 150 ms.
- With 70% from one site *and* 1% loss on 100 Mbit/s, the p99 was about 200 ms, before those four fixes.
- When a follower that was away for 300 ms caught up at the full load, the others waited up to 1.2 s for two seconds. The simulator serves all that it missed in one unpaced message, which a real replica does not.
  So this may overstate it, but bulk and copies do compete for a link, and nothing has measured that on real processes.
