# What one member can do to the others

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
