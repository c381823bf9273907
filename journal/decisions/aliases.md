# One instruction, several ids

**Status:** current.

**Summary:** Each way in keeps its released id, and first claims the ids that the other ways would derive. Release 0.4.0 claims nothing, so from rules 5 on the ledger finds its texts in the details.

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
| **Claim in every library call** | Built first in Rust. An existing test that reads its own feed failed, as a member's program could. Chosen the second time, with the libraries' feeds leaving those claims out |
| Look up in the libraries | Chosen at first. It found what an earlier release had paid, but left nothing that stopped one which came second |
| Claim the bare hash of a text `RtrId` | That text is unique only within its payment, so it could bar another instruction. It is looked up, and a library that has the text claims |
| **Claim the id that a return would have if that hash were its UUID** | Chosen. It is made with the payment's id, so it bars nothing else, and a command or a library that has only the hash claims it anyway |

A claim names its subject. So a UUID that is also the payment's own, or another payment's return's, bars nothing. A row that is recorded itself keeps its outcome, whatever has become of its aliases.
Files, the commands and the libraries' short calls look at their own id before they claim, so that a connector which died after its claim can still pay. Two ways that truly race can bar each other, and then neither pays.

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
If this release's connector has claimed and died, that of 0.4.0 now gets a conflict, and only this one can pay. The second id is in no block, so a lookup of it finds nothing, and a gateway that lacks old history calls it too old.

### Where no fix is possible

Release 0.3.0 sends no details, and neither does 0.4.0 with `--without-details` or before rules 4. Take two histories with equal accounts, amounts, references and times. In both, that release pays the `TxId` `s`. In the first, gRPC then pays `H(s)`, and in the second `H(t)` for another text `t`, as the next instalment.
The first must be refused and the second paid. All that the ledger or the second sender has of `s` is hashes of strings that hold it, and all that they have of the second text is its hash. To tell the histories apart is to find whether one unknown text lies behind both, and with BLAKE3 that means guessing the text. A text of 35 characters cannot be guessed.
The order makes no difference. Refusing every equal payment under a hash would refuse the instalment, and would miss a copy whose reference differs. `bare_hash_repeats_what_an_earlier_release_paid.py` shows both orders.

## Could new rules win the trip back?

Yes, but none of this was built.

| Option | |
|---|---|
| A batch that stops at its first conflict | A gateway answers a repeat from its history without ordering it, so the condition must span the gateway and the executor. A recorded payment must also keep its outcome when its claim conflicts |
| A request with two ids, both checked and both used up | It takes one trip, and ends the mutual bar. But it changes the block's format, the signed message, both indexes of ids, the gateway's evidence, the receipts and every verifier. The claims must stay for ledgers on rules 4 |
| Under new rules, pay texts under the bare hash | The connector must still exclude its old id for as long as that is retained, and a payee's `OrgnlTxId` would lead to another id |

The second is the sound one. It is a new format in the code that decides whether money moves twice, and a hub that needs the trip can use a UUID today, so it was left for a release that adds features.
