# A review of the fixes to stalls, returns and link pacing

**Summary:** No loss, wrong answer, crash or stall was found. The changelog understated what the limit on positions does to a migrated ledger.

A model that had written none of it read the changes from `14e4468f` to `61f4444f` in the replica, the rules, the resolver and the types, and the second pass of a sweep.
Most verdicts rest on reading. It ran no simulator seed and no cluster of several replicas, and did not read the skimming of blocks.

## Findings

| What | Now |
|---|---|
| A migrated ledger of over 100,000 positions can never close a day. A smaller one stops growing there, even if it closes no days. Positions are never removed, and `kestrel migrate` mentions neither case. | The changelog says both. The command is still silent. |
| The test of `Bounds::reconsider` had only a false date, although it is the elapsed time that ends holds. | A new test claims 600 s in ten blocks. The vote is withheld until all but the tolerance has passed, also if the voter's own clock is an hour off. |

## What held

| Change | Why it is safe |
|---|---|
| Batches and copies count although their sender seems replaced | They already counted between a new incarnation and its first heartbeat, so no new history arises. A gateway compares the bytes behind its tickets, and a copy is named by its hash. |
| A recovery round goes on from the last copy | The tail's parent must still be in the log, by term and height. A wrong guess costs one more question, 250 ms later. |
| Blocks are judged again | The result is that of the same blocks arriving later by a catch-up. |
| Elections wait for a round | They wait at most a second for each, and only while its caller is live and recovering. |
| Votes are checked with key tables | The tables demand a canonical key of prime order, a reduced scalar and an `R` that is not neutral. `verify_strict` decides all else. The differential tests passed on all three engines, on x86-64. |
| `HeldBack` has a stage that is not hashed | Only the gateway acts on it, from its own execution, and each replica computes it again for the next ordering. The block is appended to the history before the search begins. No way was found to settle a payment and leave its stage unchanged. |
| The limit on positions | Migration does not pass through the check of a genesis, so it is not refused. |
| Jams and paces | An estimate has a floor and grows back, and a pace makes up for at most 8 ms. |
| A sweep's second pass wakes tasks while its thread parks | The beat's timer is armed meanwhile, so a missed wake-up costs at most one interval. |

Prefaulting takes half of the room every 20 s, but does not creep towards the limit. One idle replica of 3,000,000 accounts, under the default policy, was run once for each row.

| `memory_mib` | Watched for | Most resident memory |
|---|---|---|
| Default | 49 s | 485 MiB |
| 400 | 63 s | 348 MiB |
| 330 | 28 s | 316 MiB |

## Changed tests

The ledger's tests of days and returns, and the resolver's test of a member's weight, are as strict as before. The first now also checks a genesis, and the positions that a close records.
[The overload of all links](changed-tests/all-links-in-packets.md) has its own verdict.
