# Limits of each member's own

**Status:** current.

**Summary:** No shared pools; spans of clients are retired; every gateway charges every final block to a token bucket.

**The problem.** An audit reproduced four things on real processes.

- Ranges and holds came from pools that all members shared. In our test, four members that each took all they could got 2,097,152, 2,097,152, 1,024 and 1,024 ranges.
- Nothing freed a range, so seven seconds with a stolen key locked a member out for ever.
- Refused links of 16 transfers wrote 29 to 84 MB of history a second, and under retention by size erased another member's feed.
- A payment that was over bound was told to "use the next number", while its first attempt waited at a paused gateway. It was paid twice.

The options below were weighed by argument, and only the chosen ones were built. [docs/limits.md](../../docs/limits.md) says how they are used.

## Freeing ranges

A range can be forgotten only if its numbers stay barred, so any way of freeing memory gives up numbers that were never used.

| Option | Why not |
|---|---|
| Forget a client after a time | A late retry is applied twice. |
| Retire one client at a time | A row for each retired client frees nothing. |
| One floor for each member | One attack near 2^64 leaves no numbers, and it cannot spare a live client among the dead. |
| A generation in every client's id, as Kafka's producer epochs | A new field in every request and receipt, and all the member's clients go together. |
| **Spans of client numbers** | One row for any number of clients. |

The ledger no longer knows which numbers a retired client used. Our first thought was to answer `retired` straight from execution. That
would have been the same bug again: a payment that had settled would be told to go elsewhere. So the gateway searches the history, as for a repeat, and says `retired` only if
the history is whole. The simulator then showed that a restored cluster never has a whole history, so the answer there is `too old`.

Freeing two million rows in one block would stop everybody for seconds. A sweep at the start of each block needs a cursor in the state and
an index of unfinished sweeps. Instead one request frees 256 rows, and the command repeats it. The member has room again after the first.

Automatic client numbers were at first uniformly random, so the only span worth retiring would have barred every future one. They now start with the day.

## The defaults

| Each of ranges and holds | 900 members, all at both limits | 10,000 |
|---|---|---|
| 1,024, which was assured before | 0.36 GiB | 4 GiB |
| **4,096** | **1.43 GiB**, measured: 211 and 205 bytes a row | 16 GiB |
| The old most for one member | 460 GiB | |

The old pools allowed 1.0 GiB, and the assured rows came on top. The Rust client has at most 8,192 batches in flight, so 4,096 is the most gaps that it can leave by itself.
Dividing a fixed budget among the members at genesis would break as soon as one more was admitted.

## Where a rate is kept

| Option | Seven gateways at once | Cost |
|---|---|---|
| A bucket at each gateway | seven times the limit | none |
| A seventh of the limit at each | right | a member at one gateway gets a seventh |
| A bucket in the ledger's state | right, and it outlives a restart | a row hashed for each member in each block; and execution comes after the bytes are written, so gateways must enforce it anyway |
| At the leader | right | inside the flow controller, after the bytes have crossed a link, and lost at every election |
| **Every gateway charges every final block** | right, a round trip late | one pass over each block's requests |

Being a round trip late, seven gateways would each have let in the whole burst. So each allows only a seventh of what is left to be in flight
there. In `seven_gateways_together_let_in_what_one_would` the total is then within a tenth of the limit, and a member at one gateway still gets all of it.
Blocks are charged at their own time, or a replica that caught up on an hour of a bank's peak would hold that bank back for most of another hour.

## What the defaults cannot do

The defaults must leave alone 60,000 transfers a second with references, which is 7 MB. A hostile member can write as much.
We considered a much smaller allowance for requests that do not settle. It would stop this attack, and not the attacker, who needs one
cent and two accounts to make the same links settle. It would also punish a bank whose file meets an empty account. So the defaults only bound
the damage, and the operator must set each member's limits near what it needs.

## Measured

At `a16bdb6`, with three replicas on loopback, on a busy shared machine, one run each. Add `--replicas 3 --wan none` to each command.

| `kestrel-lab bench` | |
|---|---|
| `--members 1 --accounts 50000 --seconds 40`: one bank sends the whole peak, for twice its burst's length | 2,400,000 answered, and no batch turned away |
| `--members 20 --rate 1000 --accounts 50000 --seconds 4 --burst 1:1000000` | the file took 1.6 s, and no batch was turned away |
| `--members 20 --rate 1000 --accounts 5000 --seconds 34 --attack 1:30:refused-links`, with the limits lifted by `--clients 20` | 150 MB of history a second on each replica; called off after 3 s |
| The same with the default limits | 11.7 MB a second over 30 s, which is the burst and then 7 |

With a limit of 16 MB a day, a member that floods all seven gateways gets its burst of 2 MB and at most eight batches more. With the limit a thousand times higher,
the same test wrote 120 MB and erased the other member's feed.
