# Sequence numbers that are hard to get wrong

**Status:** partly replaced by [who may choose a number](who-numbers.md).

**Summary:** The application's own database row, or else a logbook of payments' names.

**The problem.** The ledger applies a number at most once, which leaves the client two ways to lose money. It can repeat a
payment under a new number, and pay twice. Or it can give two equal payments one number, be told "settled" twice, and pay once.
Asking the ledger for the next free number invites both: after a crash it says nothing of which payment took the last one, and
two processes that ask together get the same.

| Option | Why not, or where |
|---|---|
| A hash of the payment's name as its number | Needs no state, but each number is a range of its own, and the ledger keeps ranges for ever and bounds them. |
| A fresh client number for each process | The same, for the bound on clients; and a restart forgets what was in flight. |
| The next free number, from the ledger | `Sender`. Right for one process that never repeats a payment after a crash. It hands out an operation bound to its number, so the only way to retry is the safe one. |
| A file of requests, replayed at start | The application must still learn which of its payments the file holds, so it needs names anyway. |
| **A file of names** | `Logbook`. Line *n* has number `first + n`. The application starts again from the top, and the ledger answers the repeats. One fsync a payment. |
| The number in the application's own database row | Best of all where there is one, and what the guide says first. |

A logbook refuses to open when the ledger has seen a number that it has not, since then an old copy has come back or the client
number is shared. It cannot notice that it was deleted: a new file looks like a new business day.

**The command line** has no application behind it. Sixteen equal `kestrel transfer`s at once must pay sixteen times, so each
holds a random client number under a file lock while it runs, and later commands use those numbers again. When the outcome is
unknown it prints the two options that repeat it safely.
