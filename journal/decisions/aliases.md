# One instruction, several ids

**Status:** current.

**Summary:** Each way in keeps its released id, and first claims the ids that the other ways would derive. The libraries look them up where they can.

## The problem

The connector, CSV, the commands and the libraries [derive different ids](../../docs/payment-ids.md#one-instruction-in-several-ways) from one text, or from the UUID of a return. Scripts on real processes paid twice in plain use.

## The options

| Option | Result |
|---|---|
| One id for all ways | Whatever 0.4.0 paid under the dropped id would be paid again |
| A claim in the payment's own batch | The payment settles although the claim conflicts |
| Look every alias up | Two ways that race both find nothing, and a file takes a read for each row |
| **Claim each alias, and then pay** | Chosen for the connector, files, the commands and `pay_named`. It also stops an earlier release that comes second |
| Claim for all CSV | It doubled the history that a file takes, so an existing case of a member with a small allowance never finished. CSV now looks up what its member's limits cannot afford |
| Claim in every library call | Built first in Rust. An existing test that reads its own feed failed, as a member's program could |
| **Look up in the libraries** | Chosen. The other ways claim the library's id, so the ledger decides a race, and the lookup only finds what an earlier release paid. Python claims in a long batch, and where the other way cannot |
| Claim the bare hash of a text `RtrId` | That text is unique only within its payment, so it could bar another instruction. It is looked up, and a library that has the text claims |

A claim names its subject. So a UUID that is also the payment's own, or another payment's return's, bars nothing. A row that is recorded itself keeps its outcome, whatever has become of its aliases.
Files, the commands and `pay_named` look at their own id before they claim, so that a connector which died after its claim can still pay. Two ways that truly race can bar each other, and then neither pays.

One wrong guess was that a library needs the text as a new argument. Python's `payment_id_of` returns a string that remembers it, so programs gain without a change. [Its first form had gaps](../bugs/clients/python-aliases.md).

## The cost

These are medians in ms, from two alternating runs with one replica on three cores of an overloaded machine. The first five are over a line with a round trip of 40 ms, where a read costs as much as a trip through the ledger.

| | 0.4.0 | Now |
|---|---|---|
| JSON payment with a UUID | 45, 44 | 45, 45 |
| JSON payment with a text | 44, 44 | 91, 89 |
| JSON return with a UUID | 87, 87 | 132, 135 |
| JSON return with a text | 87, 87 | 181, 179 |
| Python `pay`, with a bare hash and then with a text | 45, 45 | 94, 94 |
| An array of 10,000 with UUIDs | 383, 437 | 534, 438 |
| An array of 10,000 with texts | 382, 350 | 563, 565 |
| CSV of 10 rows with texts | 98, 88 | 142, 139 |
| CSV of 100,000 rows with texts | 2,414, 2,040 | 4,765, 4,610 |

## Could new rules win the trip back?

Yes, but none of this was built.

| Option | |
|---|---|
| A batch that stops at its first conflict | A gateway answers a repeat from its history without ordering it, so the condition must span the gateway and the executor. A recorded payment must also keep its outcome when its claim conflicts |
| A request with two ids, both checked and both used up | It takes one trip, and ends the mutual bar. But it changes the block's format, the signed message, both indexes of ids, the gateway's evidence, the receipts and every verifier. The claims must stay for ledgers on rules 4 |
| Under new rules, pay texts under the bare hash | The connector must still exclude its old id for as long as that is retained, and a payee's `OrgnlTxId` would lead to another id |

The second is the sound one. It is a new format in the code that decides whether money moves twice, and a hub that needs the trip can use a UUID today, so it was left for a release that adds features.
