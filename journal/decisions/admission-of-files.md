# One rule for refusing a file

**Status:** replaced by [names of files](names-of-files.md).

**Summary:** No row is sent if the ledger has the file in another form. A claim shows that, and so does a payment that has lost its row while an unpaid row could be that payment.

## The problem

The check before a file's [claims](claims-of-files.md) broke in three rounds of testing, and each fix added a search with its own sample and its own idea of a like payment.
It made claims between its searches, so a run that paid nothing could bar the next. It could only guess former ids, so it missed a corrected reference. It took 50 s to finish a file of 100,000 rows that 0.2.0 had begun.

## The rule

A run first reads the ledger (`id_claims.rs` and `earlier.rs`), then judges (`admit.rs`), and then claims (`bind.rs`). The ledger has a file in another form if either of these holds.

1. Its name is bound to other rows, or one of its rows to another id. A claim binds them, and so does a payment under an id that is made from the name.
2. There is a *stray*: a payment whose id links it to the file, which no row repeats, and which an unpaid row could be.

The weaker the link, the more must agree:

| The stray's id | It could be an unpaid row that has |
|---|---|
| is made from the file's message id | its payee or its amount. From a settlement account, an amount needs the reference too |
| is another spelling of the row's id | its payee, and its payer or amount |
| is another row's, or the row's without its UETR | its parties, amount and reference |

A stray with another amount may be another customer's, if it came from the settlement account that stands for the row's payer, or from another listed customer's account. `--message-id` says that it is, as it does after a claim.

## The options

The first three were compared by reasoning.

| Option | What goes wrong |
|---|---|
| Guess more former ids | A reference can be corrected to anything |
| Refuse a row that is like any earlier payment | Next month's payroll is refused |
| Read the member's whole feed | Each new file costs as much as the retained history |
| **Make the id again from each of the account's latest debits** | It reads a bounded part of the statement, and must guess the file's name for the payee |

A debit shows its id, payer and reference. If the file's message id gives that id again, the payment was made under that message id. The names that are tried are the account's number, its listed IBAN and up to 64 from the file.

Rows are no longer searched for one by one. A sample shows where the file's runs began, and the feed is read from there. If that takes half as long as the searches would, they take over.

## What the ledger cannot tell

In each pair, the ledger and the file are the same, so the command must treat both alike.

| One history | The other | The command |
|---|---|---|
| 0.2.0 paid this row with another reference | It paid another file under the same message id | refuses. The report gives the payment's place, and unpaid rows go in a new file |
| 0.2.0 paid this row before its payer's account changed | Another customer paid the same payee and amount under the same MsgId | does the same |
| An id was saved with other accents | Two ids differ only in accented letters, and pay one payee one amount | refuses, so the second needs another id |
| A row's id was replaced by hand | It is next month's equal payment | pays, or no payment could recur |

A corrected IBAN behind a settlement account is paid again if only 0.2.0 has sent the row and it has no id. The old IBAN is only in a hash, so the debit looks like one of last month's file.

## The cost

One replica and the command shared three cores of a busy machine, in a build with little optimisation. Release 0.2.0 had paid half of each file of 100,000 rows, and each ran once.

| The rows | To finish the file |
|---|---|
| Each with its own reference | 2.2 s |
| All alike | 2.8 s |
| With ids, behind a settlement account | 3.5 s |
| From a listed payer | 2.5 s. It was 32 s while each unpaid row was sought under the settlement account |

A new file of one row from the same account then took 0.11 s. Each unpaid row with an accent still takes a search.

A first run reads the statements of up to 32 paying accounts, each for 10,000 entries more than the file has rows. If no replica has a block that a statement needs, the run waits out its deadline and goes on without the rest.
