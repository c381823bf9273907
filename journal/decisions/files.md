# Payment files

**Status:** current.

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
