# The parties of a message, as details

**Status:** current.

**Summary:** Each ISO 20022 transaction goes into its payment's details as canonical JSON of its elements. No schema is applied when it is sent, and the payee's message is fitted to one.

## The problem

A pacs.008 with two names, an address, two IBANs and a text was paid with exit code 0, and its payee got none of them. The bytes must be the same at every retry and in every release, since other details under one id are a conflict.

## The encoding

| Option | Result |
|---|---|
| The XML itself | Whitespace and prefixes change its bytes, and a transaction lacks what its group states |
| Deflated XML | Another version of the compressor may give other bytes |
| Chosen fields in a binary form | It is the smallest, but drops what nobody thought of, and each added field changes the bytes |
| **Canonical JSON of all the elements** | Chosen. The instant example takes 579 bytes. Python's standard library gave the same bytes from the document alone, and wrote the vectors |

The `MsgId` is in the details, but 0.3.0 gave a transaction its first outcome in any message. So the command compares a conflict without the ids, and calls it the same.

## What cannot be sent

| Case | Chosen | Why not the other way |
|---|---|---|
| A message before rules 4 | Pay, and warn | A refusal would stop every sender of messages from the upgrade until the activation |
| Over 2 KiB | Refuse the file, unless the row is recorded | Cutting a name defeats screening. Refusing while reading would deny a file of 0.3.0 its outcomes |
| An instant payment whose time is up | Refuse the file, unless the row is recorded | An offer of 1 ms would use the UETR up for a wrong clock |

## The payee's message

A payer can write any bytes, so the writer holds them to a table of the schema, and appends them whole if anything is lost.
Random details were drawn from the published schemas, a third of them damaged, and the messages were validated against those. That found that a reference of one space made its message unwritable, and stopped the inbox behind it.

The first version passed on the payer's `DbtrAgt` and `CdtrAcct`. A check by a second author turned both into theft. A member offered under a UETR that another had paid and named that bank, so the payee's echoed acceptance was answered by the old offer.
And a payment into one account named another customer's. What the reader's directory contradicts now gives way to the ledger's facts.

## The cost

Files of 100,000 rows were sent to one signed replica, alternately and three times each. Both programs shared two cores of a machine with a load of about 200, so only large differences count.

| File | Before, in seconds | With details |
|---|---|---|
| CSV with no details | 1.9, 2.4, 2.5 | 1.5, 1.8, 2.0 |
| The same again | 2.2, 2.3, 2.6 | 1.6, 1.9, 2.4 |
| pain.001 | 2.4, 2.7, 4.1 | 3.0, 3.4, 4.6 |
| pacs.008 | 3.7, 3.7, 4.0 | 4.3, 4.5, 4.7 |

In three earlier runs, release 0.3.0 took 1.9 to 2.3 s for the CSV, 2.1 to 2.8 s for the pain.001 and 2.3 to 3.1 s for the pacs.008.
