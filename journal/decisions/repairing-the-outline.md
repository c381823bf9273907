# Repairing the outline by segments

**Status:** current.

**Summary:** An observer's index of the archive may have gaps. Each pack is proven by its own certificate, a segment that is damaged or given up is dropped and filled again, and a client takes *too old* only from an observer that has the archive.

## The problem

Testers found seven ways to an outage of [old payments](old-payments.md), and three to a wrong answer about them. There were three causes.

| Cause | What followed |
|---|---|
| The outline had to be one unbroken chain, since only its link to the observer's own history proved it. Its one repair was to delete all of it. | Any sign of damage cost days, whether or not it was real. A lost pack ended all old reads for 91 days. |
| The indexer followed the archive's timeline, and not the observer's. | It indexed blocks that a recovery had given up, and then deleted itself. |
| The client took any replica's lack for the ledger's. | A restart of the observer made a payment *too old*. |

## The outline

These were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Fix each of the seven where it shows | Each new sign of damage would again cost the whole index. That mechanism had been fixed once already. |
| Begin again above a hole | The sound blocks below it would be called too old. |
| Keep the chain as the only proof, and serve only the run that reaches the floor | A hole would still cost all that lies below it. |
| **Prove each pack by its certificate, and allow gaps** | |

The history's code already answers `history_missing` for a gap, and fills one from either side. So the outline needed only to drop a segment where a replica would salvage it. A pass of the indexer fills whatever is lacking, and the outline's end is just its last gap.

| Event | Blocks indexed again in 0.4.0 | Now |
|---|---|---|
| A damaged or missing file | all | at most one segment of 2,048 |
| A recovery gives up indexed blocks | all | those, and the rest of their lowest segment |
| A restart of an outline that reaches rules 2 | all | the unsealed segment, as for any other |

`crates/store/tests/history/outline.rs` counts the first two rows, over 300 kinds of damage and 240 crashes during the repair.

A certificate shows that a block was final, but a later recovery may give it up. So the indexer drops what the observer's timeline does not admit, and readers still compare the header below the floor with the observer's own. An observer that is being rebuilt begins in the first timeline. It judges no block of a later one, or it would delete a sound index.

A gap counts as *lost* only if every copy has answered, and none has the pack. Only then does a read with no start pass over it, and say so in `truncated_before`. Any other gap is temporary, so reads that need it are retryable.

No format has changed. Release 0.4.0 reads the new outline, and makes it again if it has a gap.

## Copies that hang

The first plan was a hedged read alone. But the indexer's listings wait for every copy, and a pass makes at least six of them, so a new observer beside a hung copy would have served nothing for minutes. Giving up on the slower listing would hide a slow copy that alone has a pack.
So each copy is probed before a pass, with a timeout of 2 s and twice its last answer's time. A late answer counts for the next pass, so a slow copy is used. One that hangs holds one thread.

The first version took the archive's start from the copies that answered. A tester named two archives, of which the older was silent at the observer's first start, and its payments were then too old for good (`first_start_beside_a_silent_copy_calls_archived_payments_too_old.py`). The start now counts only when every copy answers and none is empty. Until then the blocks below are a gap, and reads that need them are retryable.

## Who may say too old

| Option | Why not |
|---|---|
| Only an observer | The machines that `roster admit` lists are observers with no archive. |
| Every listed observer | On a ledger older than `archive_days`, every search and every statement with no start is truncated. All of those would fail whenever one of two observers is down, which is what the second is for. |
| **An observer that says that it has the archive, or else every listed one** | |

An observer of 0.4.0 does not say so, and counts as one of all. Where no observer has the archive, a read that reaches below the floor therefore goes to each of them, up to seven.

The rule must not reach a payment's way. A check of aliases looks up a new id, which is always *too old* to look up once the floor has risen, so a dead observer would have stalled payments. Those lookups, and the connector's, take the first answer as before.
A search by id that finds the payment itself is whole, since all else about it comes later. So a recent payment can be looked up and returned while every observer is down.
The first version took any entry with the id for the payment. A tester showed that this may be an offer's acceptance, or a return under its payment's UETR, and the archived payment was then too old again. A member may also pass a payment on under its UETR. So neither kind counts now, and a member's own request counts only if the search names its payer (`archived_payment_is_too_old_beside_a_later_entry_of_its_id.py`).

## What is left

- A search with no payer reads one false block for each 268 million ids, which takes about 20 s from a bucket at the full size. An observer now gets the client's growing grace once no voter can answer, but that needs a deadline of a minute. It has not been run at that size.
- A search of more than one page [cannot cross a lost block](../bugs/retention/search-cannot-pass-a-lost-pack.md).
- A file of the outline that cannot be read at all, as on a bad sector, keeps it from opening after a restart. The log names the file, and deleting that one is enough.
