# One instruction, several ids

**Status:** current.

**Summary:** Each way in keeps its released id, and first claims the ids that the other ways would derive. For a sender that claims nothing the gateway searches the history, and from rules 5 on the ledger uses up a second id.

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
| **Claim in every library call** | Built first in Rust. An existing test that reads its own feed failed, as a member's program could. Chosen the second time, with those claims left out by the libraries' feeds, and by the gateway for a reader that asks for no notices |
| Look up in the libraries | Chosen at first. It found what an earlier release had paid, but left nothing that stopped one which came second |
| Claim the bare hash of a text `RtrId` | That text is unique only within its payment, so it could bar another instruction. It is looked up, and a library that has the text claims |
| **Claim the id that a return would have if that hash were its UUID** | Chosen. It is made with the payment's id, so it bars nothing else, and a command or a library that has only the hash claims it anyway |

A claim names its subject. So a UUID that is also the payment's own, or another payment's return's, bars nothing. A row that is recorded itself keeps its outcome, whatever has become of its aliases.
Files, the commands and the libraries' short calls look at their own id before they claim, so that a connector which died after its claim can still pay. Two ways that truly race could bar each other, which [rules 5 mostly prevent](#one-rule-for-the-ledger).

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

A library's short call now reads its own id and claims, where it read each alias through the log. A return or a recall by a library takes one more trip, and counts as five transfers. Neither was timed.

## A bare hash beside an earlier release

`--id` and gRPC have only `H(text)`, and an earlier connector pays `H("transaction", text)` with no claim. Neither sender can derive the other's id, so no client can stop the second.

| Option | Result |
|---|---|
| Have rules 5 refuse every text of 0.4.0's | Not built. It stops sound payments |
| Have the command search for the text in the member's payments | Not built. With no reference that reads the whole feed, and it does nothing if the old connector comes second |
| Have the gateway look the alias up | Not built. A gateway that lags would miss it, and it does nothing if the bare hash comes second |
| **Have the ledger read the text in the details, and use both ids up** | Chosen. It holds in either order and in a race, and also for a library or CSV of 0.4.0. Any other request pays one comparison of its client number |
| Put the second id in the history's index too | Not built. It would carry that past the table's 16 to 33 million ids, and back to payments from before rules 5, but every replica would have to index its history again |

Release 0.4.0 marks its requests by a client number. This release makes its own claims, which the rule would take for payments, so it has another number.
The gateway at first called every such duplicate a conflict, and so also an id that was merely past retention. It now does so only while it retains every id. The second id is in no block, so a lookup of it finds nothing, and a gateway that lacks old history calls it too old.

That left out all that was paid before rules 5, which is what an upgrade begins with, and every return with no claims. It also had 0.4.0's connector take a claim for a payment: a hub that gave each instruction to both connectors met that 3 times in 382. So it was replaced by the two mechanisms below.

## One rule for the ledger

A request may have one *second id*, which the ledger uses up with the first. It is the one alias that every way can derive: the text's hash for a payment, and for a return the id that a message would make from its UUID or hash.
A claim's second id is the XOR of the id that it takes and the one that it names. That row says for whom an id was taken, so a claim is no obstacle to its own instruction. It is the same for two ways that claim each other, so only the first of those is recorded, and that way pays.

| Option for telling a claim from a payment | Result |
|---|---|
| The gateway finds the claim, and says so in the annex | Not built. It needs a new field, and another ordering in a race |
| Answer *over bound* until the claimant has paid | Not built. It never ends if the claimant has died |
| **A second row for each claim** | Chosen. A payment under a text takes three rows of the table where it took two |
| Drop a batch's later claims once one is lost | Not built. It would also end the mutual bar of a `TxId` beside a `UETR`, but a return under its payment's own UUID loses a claim and must go on |

The first draft barred a library and a connector that had the text of one return. The library claimed the connector's id, and then met the connector's claim as its second id. It now claims that common id first, which takes one more trip.

## Without claims

The ledger's table has only ids, and only since rules 5. The history has the texts, so the gateway searches it before ordering, and marks the request as a repeat. That needs no rule, so it holds under rules 4 and beside replicas of 0.4.0.
An alias that can be derived is one more lookup in the index of ids, which memory answers for a new one. A bare hash has none, so the search must go the other way, from the old payments' texts.

| Option | Result |
|---|---|
| Refuse every hash that has no claim | Not built. `payment_id_of` is how 0.4.0's manual pays, and a member that never had a connector gains nothing |
| Put the aliases in the index, and index the history again | Not built. A start would read terabytes, and again after each rollback |
| Search the payee's or the payer's statement for each hash | Not built. A settlement account is in every block |
| Have the command and the libraries search | Not built. It misses gRPC, and each run would read the feed |
| **Read the member's history once, in the gateway, and keep a mark for each old payment** | Chosen. It goes back only to `since`, takes the resolver's fair turns, and is bounded at 2^21 marks, past which a hash is too old |

One new posting names the blocks of rules 5 in which a member has an earlier release's rows, so a new ledger reads no block. It was at first written under any rules, which changed the files of released ones. A member with no marks then takes the same path as a UUID.

An earlier page argued that no fix is possible without details: the ledger has two hashes of an unknown text, and the next instalment looks the same. That shows only that it cannot know, and then it must refuse. So equal accounts and amounts are a conflict, which records nothing. Three things keep that from sound payments:

- Only a payment under a text counts. Releases 0.3.0 and 0.4.0 claimed each `TxId` first, which tells a message from CSV. JSON under rules 3 and all of 0.2.0 count without that sign.
- Two references that differ are two payments, as for the copies of files. Behind settlement accounts, equal amounts are otherwise far too common.
- A later `since`, a UUID or the text itself gets the payment through. An earlier release that comes second has none of these, and must send its details or be upgraded.

One wrong guess was that a `since` which is a time becomes the height of that time. It becomes the floor, so the time is now compared with the block's. Another was that a gateway's history has each claim and payment that it has acknowledged. It may not, so a search passes through the history's queue, unless the member has no earlier release's payments. At first it did so before its own ids were sought, which bypassed the prober and failed nine of its tests.

[What is left](../bugs/clients/bare-hash.md#what-is-left) has its own page.

## Could new rules win the trip back?

Yes, but none of this was built.

| Option | |
|---|---|
| A batch that stops at its first conflict | A gateway answers a repeat from its history without ordering it, so the condition must span the gateway and the executor. A recorded payment must also keep its outcome when its claim conflicts |
| A request with two ids, both checked and both used up | It takes one trip, and ends the mutual bar. But it changes the block's format, the signed message, both indexes of ids, the gateway's evidence, the receipts and every verifier. The claims must stay for ledgers on rules 4 |
| Under new rules, pay texts under the bare hash | The connector must still exclude its old id for as long as that is retained, and a payee's `OrgnlTxId` would lead to another id |

The second is the sound one. It is a new format in the code that decides whether money moves twice, and a hub that needs the trip can use a UUID today, so it was left for a release that adds features.
