# Notices

**Status:** current.

**Summary:** A notice takes the same evidence as a return, so only a payment's two members can send one about it. Its event fits the existing row, and the API gives notices and closes in lists of their own, to readers that ask.

## The problem

In a trial, a bank could not recall a payment. It sent an offer of one cent with `RECALL <uetr>` as its reference. The feed did not announce a close either, so banks polled for their statements.

## Can a member mislead or pester another?

These were compared by reasoning, and only the last was built.

| Option | What a third member could do |
|---|---|
| Any member may name any payment, as first sketched | Tell a payee to send back another bank's payment. Every reader would have to look the payment up first. |
| The payer must be the sender or the reader. That needs no history | Tell a payer that its recall is refused, in place of the real payee. |
| That, and a flag for whether the gateway found the payment | The same, to a reader that overlooks the flag. |
| **The gateway's evidence, as for a return** | Nothing about others' payments. It can pay one cent and then write about that. |

The evidence already had its hard cases solved: a payment that settles during the search, a cut that drops it, and history past retention. A notice shares that code through `Operation::earlier_payment`.
Its cost is that a recall past retention [needs a receipt](old-payments.md), as the return that would answer it does.

Every refusal is `unknown_payment`. Clients of release 0.3.0 know it, and it says nothing of whether an id exists between other members.

Nothing bounds the notices of one payment. A count would need a row in the state for each, and an offer of one cent can carry as many bytes to the same reader. Both draw on the sender's limits alone.

## Payments must not pay for it

An event is 24 bytes of kind and a payment. Two ids would have made every event 16 bytes larger. So the kind holds the payment's id, the notice's kind, its reason and its direction, which is 23 bytes, and the notice's own id is the event's reference. A test pins the size.
The history stores one number for it, as for an offer. It wakes the feeds and is indexed by the code that serves offers.

On the wire a notice is no `Event`. That has a transfer and a currency, which every reader expects, and one event that is no offer's would take a whole page out of columns.

## Closes

The first idea was to read the last close from the state for each page. That is a trip to the execution thread for every page of every feed, and a walk back through the closing blocks for an old cursor.
Now a closing block is indexed under each member that has a position. Indexes that release 0.3.0 wrote lack those rows, so only closes under rules 4 are announced, and every replica gives the same feed.
