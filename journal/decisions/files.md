# Payment files

**Status:** partly replaced by [claims](claims-of-files.md), [names](names-of-files.md) and [totals](totals-of-files.md) of files.

**Summary:** `kestrel file` pays CSV and ISO 20022 files at the member's end. Each transaction's payment id follows from the file, so the command keeps no state and is safe to run again from any machine.

## The problem

No command took a payroll. One command for each payment would take about two hours for 100,000, and a crash left the sender to work out where it had stopped.

## The roofline

The ledger takes 100,000 payments in a fraction of a second, and a member's default burst allows them. On the reference network a window of 32,768 makes that four round trips, or about half a second.
The rest is parsing, which must end before anything is paid. This is not a critical path, so the reader builds a whole tree with `roxmltree`, which also rejects a file that was cut short.

## Where the ids come from

These options were compared by reasoning, and only the last was built.

| Option | What goes wrong |
|---|---|
| A progress file beside the payroll | Another machine does not have it |
| A hash of the file | Correcting one row pays all the others again, and next month's equal payroll is not paid at all |
| The file's name | A renamed copy is paid again |
| The message id and the row's number | An inserted row shifts the others, so the last is paid twice |
| **The transaction's own id, or else the message id, the accounts, the reference and a count of equal rows** | CSV without ids needs `--message-id` |

The amount is left out, so that a changed amount is a conflict and not a second payment.

## Two double payments

A review paid a row twice in two ways. Both came from a guess where the command had no knowledge.

**A fresh copy of old CSV.** The file was dated by when it was last saved, and a copy is saved anew.

| Option | What goes wrong |
|---|---|
| Put the date into the ids | A second run with another date pays again, even within retention |
| Read a date from the message id | January's wages may be sent in December |
| Use up a sequence number for each file, which the ledger keeps for ever | Each file takes one of the member's limited ranges, and CSV with ids has no name |
| A flag that says "this is new" | The same command, run again a year later, pays again |
| **The sender states the date, with `--created`** | One more option once the floor has risen. The error prints it |

If the file is older than the middle of the retained history, each payment names the floor as its `since`, so a floor that rises during a run gives "unknown" and not a second payment. A date in the future is refused, since it would outlive the first run's history.

**A row inserted among its like.** A second run sent such rows one at a time and stopped at a conflict, but only for 16 round trips. Putting the amount into the id would make insertion exact, but would pay a corrected amount again.
So there are now three rounds. The first row of each series goes first, and if it is new, so are the others. Otherwise they are looked up, the used ids are sent, which pays nothing, and the unused follow only if there was no conflict.
Looking up only the end of a series would be cheaper, but a crash can leave gaps in it.
A search for each of 10,000 such rows took 5.8 s. Reading the feed on from each hit takes 0.4 s. Each unused id still needs its own search, at about 2,000 a second.

## What is refused

- An amount such as `1,000` or `1.000`, which is one euro in one country and a thousand in the next.
- An unknown column, since it may be a misspelt `currency` or `id`.
- A number in exponent form, since a spreadsheet has by then rounded it.
- A wrong key or currency, before anything is sent. The ledger would refuse each payment too, but that uses up every id. Only the first 64 paying accounts are read for this.

## Wrong guesses

- A first run of a pacs.008 read the feed to see how its offers had ended. An empty feed answers only after a second, so ten offers took 1.05 s where ten transfers took 0.05 s. Only a second run reads it now.
- A pacs.002 or a pacs.004 does not name the payer's member id, and a search for each payment takes about a millisecond: 8.8 s and 9.7 s for 10,000.
  Reading the feed from the first hit would be faster, but would miss a second payer that has used the same id. A pacs.002 that names its payer needs no search.

## The independent check

Prowide's `pw-iso20022` reads each message that Kestrel writes and writes it back, and the two must be equal. That catches an unknown or misplaced element. It does not check lengths, patterns or missing elements.

## Figures

`docs/figures/files --wan` ran with seven signed replicas, the network's proxy and the command all on four cores of an overloaded machine, in the test profile. These are upper bounds, and no quiet machine was measured.
The large files ran five times, and the small ones once.

| | 10 transactions | 100,000 |
|---|---|---|
| CSV | 0.20 s | 2.5 to 4.4 s |
| The same again | 0.18 s | 2.0 to 5.1 s |
| pain.001, with its pacs.002 | 0.25 s | 2.7 to 3.3 s |
| pacs.008, four runs | 0.20 s | 2.5 to 3.0 s |
| pacs.002 with `--payer` | 0.29 s | 1.8 to 2.4 s |
