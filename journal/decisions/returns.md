# Returns, stated currencies and identified funding

**Status:** current.

**Summary:** A return is a signed transfer that names its payment. The gateway attaches that payment's amount and date from its history, and the ledger keeps a row only for payments that were returned, for 90 days.

## The problem

A return was an unrelated transfer, and a trial as a new user refunded one payment three times. Execution has no history, and a row for every payment is out of the question:
90 days at 15,000 a second are 117 billion. So something must tell execution what the payment was.

## The evidence

These options were compared by reasoning, and only the last was built.

| Option | Cost to a plain payment | Against a stolen replica | Why not |
|---|---|---|---|
| A tag under the ledger's secret, which the gateway attaches | none | nothing, since each replica has the secret | It proves only what the gateway's word does |
| That tag, given to the payee in its feed | a hash for each credit | nothing | It outlives retention, but every bank must store it, and no pacs.004 has a field for it |
| The payment's receipt, checked in execution | none | holds | Four signature checks on the executor and about 1 KB for each return, and the keys of every past epoch in the state |
| **The gateway's word, in the annex** | none | see below | |

The member signs the return's accounts and amount. A lying gateway can therefore refuse a return, or let a signed one exceed its payment, and can move nothing else.
That is the trust that a payment id already places in its gateway. Had the gateway filled in the accounts too, it could have sent the money anywhere. So the clients
look the payment up, and a user still names only its id.

## A gateway that lags

The first design refused a return whose payment the gateway did not find. That is wrong: a payee may learn of a payment at one replica and return it through another that lacks the block,
and a refusal is final. These remedies were considered:

- Asking the ledger's table of ids. It does not know when an offer was accepted, and its answer would tell strangers which ids are in use.
- A linearizable read before each batch with a return. It adds a round trip to every return, and holds up the stream.
- Leaving the refusal unrecorded, as for an unknown offer. A logbook's number would stay unused.
- **Ordering the batch twice.** A return without evidence is over bound, and so holds back the rest of its batch. When that block is final, the gateway's history has all that was final before the return was sent, so its second
  search finds any such payment. Only a lagging gateway or a wrong id pays the second round.

It was first a duplicate, which let later requests of its batch overtake it. The planted bug `lagging-gateway-refuses-return` is the first design.

## A search that goes out of date

The outside check found that the second search is not enough. A payment can settle between it and the second ordering, and its return was then refused as `unknown_payment` at a later place.

| Option | Why not |
|---|---|
| The gateway states the height through which it searched | The ledger cannot compare it with anything. An id's row has no height, and an acceptance writes no row. Adding both would cost every payment. |
| The gateway states whether its history shows the payment's end | The table of ids can outlast retention on a quiet ledger. The two would then disagree for ever, and the return would never be answered. |
| **The ledger tells the gateway the payment's stage, and the gateway repeats it** | |

The stage is unknown, offered or ended, and comes from the tables of offers and ids. A return that is over bound has the effect `HeldBack(stage)`. The gateway searches through that block and writes `Absent(stage)`,
which counts only while the payment is still at that stage. Settling always changes the stage, even for an offer that has outlived its id, which goes from offered to unknown. A payment cannot be made and forgotten between the two orderings,
because a batch whose first search is older than the table is over bound. The gateway orders the batch again only when its evidence has changed, and at most four times. At first that had no bound, and a batch of 200 acceptances, each with its return, was ordered 201 times.

Only the gateway sees the stage. Hashes and the API show plain `over_bound`, so nobody learns which of another's ids are in use, and no payment costs more.
One case remains: an id that is past retention but still in the table, and is forgotten and paid again between the two orderings. The refusal is then true of the payment that the id named when the return was sent.

## The rows

A row is named by the payment's date, id and accounts, since an id counts as new once it is past retention. Its period counts in the ledger's date and not in elapsed time,
because headers keep only the date. The date never goes back, so a row cannot be freed while its payment can still be returned.

## Stated currencies

A transfer's bytes are those of format 1, so it cannot gain a field. A wrapper, like that of a payment id, costs other operations one comparison and no byte.
No rule consults the list of ISO 4217, which changes with the library's version. The gateway checks a new account's currency instead.

## Funding

A signed payment id must be dated within 45 seconds, and an order takes days to approve. An order has a number, which already rules out a replay, so it may be undated.
The command makes the id from the account and the reference, because an option that the second proposer must remember would not be given.

## What it costs a plain transfer

`kestrel-lab exec --workload uniform --block 5000` ran three times each on four cores of a busy machine. One thread took 532 to 571 ns a transfer at `76ea4474`, and 485 to 530 ns with all of this, at `a8ddb3ad`.
So no cost shows above the noise.
