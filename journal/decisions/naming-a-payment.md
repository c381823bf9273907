# Naming a payment

**Status:** current.

**Summary:** One lookup finds a payment by its payer and id. A message carries only the names that lead back to its payment, and the reader's own connector supplies those of an earlier one.

## The problem

A payment is its payer and its id, but ISO 20022 names it by texts that the payer chose. The writer passed those on unchecked, and four lookups each treated the payer and freshness in their own way. Checks on real processes found seven ways in which an answer or a return [reached another payment](../bugs/connector/padded-transaction-id.md).

## The lookup

`lookup.rs` turns a part of the feed into payments, for searches and for the stream alike. What it finds is final, so it first reads at the session. It passes a barrier only before it says that there is no payment, no end or no second payer.

These are the times of a pacs.002 through one connector on the reference network, from one run on a busy machine:

| Answers in the message | Payer | 0.4.0 | Now |
|---|---|---|---|
| 1 | named | 110 ms | 111 ms |
| 1 | not named | 110 ms | 220 ms |
| 1,000 | named | 120 ms | 164 ms |
| 1,000 | not named | 553 ms | 770 ms |

A barrier for every lookup would have given the second row's cost to all. One barrier for each row, and not each message, would have taken 125 trips for the last.

With no payer named, an offer and a plain transfer under one id count as two payments, since hubs answer both. The first version also refused the repeat of an answer that 0.4.0 had carried out, so an offer that has ended now wins.

## What a message may say

| Option | Why not |
|---|---|
| Trim every text, as the reader does | A long text in JSON is cut into lines, and would lose the spaces at the cuts. Only identifiers are trimmed. |
| Replace each `DbtrAgt` that the directory does not show to be the payer | A small bank behind a member would vanish from the element that screening reads. |
| Keep such an agent as it is | An answer that repeats it is refused, with all else in its message. |
| **Keep it, and add the payer's id as `Othr`** | Chosen. A connector of 0.4.0 passes on a forged one, so the reader refuses an agent whose names disagree. |

## Naming an earlier payment

An offer's end, a return and a notice must name their payment as the reader knows it.

| Option | Why not |
|---|---|
| The sender's connector adds the names | That changes the details of a repeat, misses the libraries, and trusts the other bank. |
| Look up only names that do not hash to the id | An `EndToEndId` or an amount could still be false, and stop the answer that repeats it. |
| One search for each | It gives about 1,500 a second, which put a stream a minute behind after a restart. |
| Give up after a time | Two connectors would write different streams. |
| **Search for four, and read the feed from the earliest** | Chosen. The reading stops once it has cost what searching for all would, at an assumed 100 items for each search. |

A block that is lost on most voters fails every search, and would have stopped the stream at its first return. Such a message keeps its sender's names, and no search is tried for ten minutes.

A member that recalls payments which lie far apart in the history still costs its payee one search for each.

In one run on a busy machine, the two connectors took 433 µs of CPU for a payment in JSON against 363 in 0.4.0, and 842 against 757 in ISO 20022. That includes the other changes since that release.
