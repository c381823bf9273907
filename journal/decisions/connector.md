# The connector

**Status:** current.

**Summary:** The connector keeps no state, and makes a file's ids and claims from facts that it reads once. A message takes two trips through the ledger, since its claims must hold before it pays, and JSON takes one.

## The problem

A trial bank needed 246 lines of Java and twenty concepts to pay, and could have ISO 20022 or an HSM, but not both. `kestrel file send` took about a second for each message, of which most was reads and three trips through the log.

## Paying once

| Option | Result |
|---|---|
| An outbox on the connector's disk | It adds an fsync, and a disk that can be lost. The hub has an outbox already |
| `file send` for each message | Right, but dozens of reads each, against a quota of eight at once. It remains for unusual messages |
| Claims in the same batch as the payment | One trip. But a copy with its `TxId` and a new UETR is paid, and only then found out |
| Read the claims, and then send all in one batch | One trip and a read. Two connectors race, and so does one with its own batch from before a crash |
| **All claims in one trip, and then the payment** | Chosen. Of eight copies that race through two connectors, one is paid |

So a pacs.008 takes one trip more than a payment by the Rust client, which across sites is far more than the 5 ms that were the aim. What stands in the way is the ledger: no request can depend on an earlier id of its batch being new.
That would need both the gateway's search of the history and the execution's table to stop a batch at a conflict.

An instant payment whose time is up refuses its file, so that a wrong clock costs no UETR. A hub needs more: its killed connector's attempt may still be on its way. So the connector uses the id up with a claim, and the ledger decides which came first.

## What earlier releases paid

The first version took only a message's `CreDtTm` for a sign that release 0.3.0 might have sent it. A case then had copies with a new date and UETR paid again, which `file send` refuses.

| Option | Result |
|---|---|
| Two searches for each message | They take the member's quota of reads |
| Search in full until a day after the member's last unclaimed payment | One payment by hand would slow the connector until midnight |
| **Follow client 0 in the feed, and keep a mark for each such payment** | Chosen. Only a message with such a mark is searched for. Claims record the spans that have none, so a restart does not read them again |

### A copy that comes at once

That reading was at first some 250 ms behind, and [a copy that came sooner was paid](../bugs/files/connector-pays-a-fresh-copy.md). Only the chosen option was built.

| Option | Result |
|---|---|
| A linearizable read before each message's claims | A third trip, which is 65 to 98 ms on the reference network, and more if messages wait to share one |
| The same, only for members that have marks | It misses a member's first old payment, and slows those who migrate |
| That read beside the claims, with the claims unchanged | A connector that is killed before the answer leaves a claim which lets the repeat skip the search |
| **Read up to the height of the name's claim, and let that claim vouch for nothing** | Chosen. It needs no trip. A refused copy may keep its claims, so those must not count against what was paid before them |

The check looked free, since it is local and overlaps the read of the date. But a gateway released a feed's entries only at its tick of 100 ms. A read that has an end now goes at once to the height at which its key was checked.

These are an offer's latencies in ms by `check/connector/time-it --wan 'iso 100 5' 'json 100 5'`, with one figure for each run. The machine had a load of about 240 on 32 cores, and the changed builds had no LTO.
A connector takes any gateway there, so only the runs in which JSON took 64 to 68 ms are shown.

| | pacs.008, p50 | p99 | JSON, p50 |
|---|---|---|---|
| Before | 136, 133, 144, 142 | 153, 152, 173, 170 | 65, 65, 66, 67 |
| With the check | 139, 151, 160 | 195, 242, 214 | 65, 66, 67 |
| And with no wait for the tick | 140, 149, 139 | 166, 189, 180 | 66, 67, 66 |

With one replica at 3,000 a second, the p50 was 33, 39 and 199 ms before, and 86, 106 and 56 ms after. Neither build carried 8,000 a second on that machine, so the cost at the connector's peak is not known.

## The stream

Server-sent events need no parser, and carry a cursor with each message. An offer's end has only its id in the ledger, while a hub knows it by its `TxId`. So the connector remembers the offers that it has shown, and looks up any other: every reader gets the same bytes.

## Wrong guesses

- Asking for the newest header looked like a local read. It goes through the log, and cost each pacs.008 a third trip. The block of the message's own claims now shows the ledger's date.
- One thread wrote a reader's messages, at 137 µs each. At 20,000 a second the reader fell 4 s behind within 6 s.
- Gathering details into maps looked like most of the work of reading a message. Without them a payment costs its payer 283 µs, where it had cost 287 µs in another run, so the gain is within the noise. The new writer stays because it bounds each transaction's details. It gave the same bytes as the old for 1,245 random transactions.

## Speed

`check/connector/time-it` runs two connectors and two hubs, with one payment in each request. A payment is two messages in and four out. These are single runs of a build without link-time optimisation,
on 16 shared cores of Zen 5 that also ran three replicas and the hubs, with up to 16% of steal. So they are lower bounds.

| | Payments a second | An offer's answer, p50 | p99 | CPU a payment, at the payer and at the payee |
|---|---|---|---|---|
| The Rust client, with no connector | 20,000 | 9 ms | 27 ms | |
| JSON | 20,000 | 17 ms | 325 ms | 131 and 147 µs |
| pacs.008 and pacs.002 | 10,000 | 31 ms | 143 ms | 283 and 222 µs |

At 15,000 ISO 20022 payments a second it fell behind there. At 50 a second, JSON took under 1 ms longer than the Rust client. One request of 10,000 payments takes 0.5 s in JSON, and 1.8 s as a pacs.008 of 9 MB.

On `kestrel dev --wan`, a pacs.008's two trips through the ledger take 177 ms, and JSON's one takes 88 ms.

## What each change gained

Each figure is from one run on a busy machine, as are those above.

| Change | Before | After |
|---|---|---|
| Writing a reader's pages on several threads: a JSON payment's p50, at 20,000 a second | 4,069 ms | 166 ms |
| With that, waking together for the date: a pacs.008's p50, at 10,000 a second | 169 ms | 68 ms |
| Taking the date from the claims' block, likewise | 68 ms | 31 ms |

## What stands in the way

The payer's profile is flat: reading the XML is 29%, sending 16%, HTTP 11%, the client's own thread 11%, and the stream 15%. So 20,000 ISO 20022 payments a second need about six cores at the payer and four at the payee, or a second connector, which the design allows but which was not timed.
A pacs.008 with two claims and its details also counts as five transfers, so the default limit of 80,000 a second sustains 16,000.
