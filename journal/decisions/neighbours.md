# What one member can do to the others

**Status:** current.

**Summary:** A block releases 256 expired holds of each member, whose requests wait for the rest. A member has 16 reads at a time in front of the blocks.

[Backpressure](backpressure.md) deals with a flood of transfers. Two other ways were known, and neither had been measured. All
figures are from a shared machine.

## Holds that expire together

A member may have 524,288 holds, and can time them all to end in one block. Releasing them took **966 ms** of every replica's
execution, with 3 million accounts (`cargo run --release -p kestrel-ledger --example expiry`), and it can do that again and again.

| | |
|---|---|
| Refuse a hold whose end is crowded | No bound: after an outage or an idle night, holds with different ends meet in one block. |
| Release the earliest few in each block | Everyone's holds then queue behind the attacker's, and an honest payment is refused, for good, for funds that should be free. |
| Release a member's expired holds when a payment needs them | Exact, but the member can make one payment need them all. |
| **A few of each member's in each block, and that member's requests wait meanwhile** | Exact for every payment, and nobody else notices. |

A hold binds only its own member's funds and cap. So while a member has holds left over, its new requests get `over_bound`, which
records nothing and which both clients already retry. A repeat is still told its first outcome: `over_bound` for a number that was
used could lead someone to pay again under another.

| Released of one member in a block | Blocks | Median block | Longest |
|---|---|---|---|
| All | 1 | | 966 ms |
| 1,024 | 512 | 3.1 ms | 4.4 ms |
| **256** | 2,048 | 0.8 and 1.0 ms | 1.1 and 1.9 ms |

We first took 1,024, the number of holds that a member is assured of, guessing 1 ms. It was more than a beat, so blocks would have
queued. **What remains:** the bound is for each member, so many members together can still make a long block, as after a long
outage. And for those few blocks a read shows the sums as held.

## A flood of reads

Reads run on the execution worker, between blocks, and their calls share one thread with the transfers. All members together could
queue 256 there. `kestrel-lab bench --accounts 300000 --seconds 8 --read-flood WHAT` keeps one member's reads in flight at its own
site, at the peak load. Waits of that site's transfers, in ms, one run each, on 16 cores of their own:

| The member reads | Calls in flight | Before: p50, p99 | Reads/s | After: p50, p99 | Reads/s |
|---|---|---|---|---|---|
| nothing | | 101, 110 | | | |
| `request`, which is cheap | 4,096 | 117, 191 | 16,500 | 104, 125 | 11,400 |
| `client`, with a thousand gaps | 4,096 | 119, **782** | 370 | 108, 129 | 5,900 |
| `request` | 16,384 | 594, 1,407 | 1,400 | 463, **1,192** | 70 |

Two things were wrong. One read "of microseconds" took 2.7 ms, because it searched every speculative block for each of a thousand
ranges; it now passes over those blocks once. And one member could fill the whole queue; it now has 16 places, and its other reads
wait their turn without costing anything. A limit on its *rate* would protect the others better, but no figure suits both 900
members and three, and it would hold a member back on an idle replica.

**Not fixed: the last row.** Past its quota of 8,192 calls a member is refused, a refusal costs the thread about as much as an
answer, and this caller asks again at once, 43,000 times a second. Anyone who can reach the port can do as much without a key. It
slows that gateway's members and not the cluster, but it takes a firewall, or `tuning.client_threads`, to stop it. Holding such calls
costs 14 KB each, and hanging up only brings the same thousand calls on a new connection; neither was built.
