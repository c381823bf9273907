# Claims of files

**Status:** partly replaced by [names of files](names-of-files.md).

**Summary:** Before any row is sent, a refused transfer of nothing binds the file's name to a digest of its rows. Rows keep the ids of 0.2.0 for ever.

## The problem

The ledger knew rows, and not files. Whatever changed a row's id paid it again: an edit, a newer directory or another encoding. Whatever gave two rows one id called the second settled.
Independent tests showed both on real processes. Three rounds of sending had guarded only like rows, and had faults of their own.

## The options

These were compared by reasoning, and the last two were built.

| Option | What goes wrong |
|---|---|
| Better ids | Any machine that still runs 0.2.0 pays the file again, and so does an upgrade during a run |
| A table of files in the ledger | It changes the state's format, and knows nothing of old files |
| A digest of the bytes | A file that is saved or exported again is refused |
| A claim under a sequence number, which lasts for ever | Each takes one of a member's 4,096 ranges. Only runs with `--late` make one |
| **A claim under a payment id** | It expires with its rows |

A name's claims are numbered, and the next is made only if the last is a prefix of the file, so rows may still be added. Two runs that race for one number conflict in the ledger, and the loser judges again.
A claim has three digests: the rows as written, their ids and amounts, and the first payer. The first lets a report call unchanged rows paid. The last tells another customer's message from a corrected one.

The claim of a `TxId` has the amount in its name. Otherwise a wrong row, which the ledger refuses anyway, would bar the right one that 0.2.0 had paid.

A message's new name at first went into its rows' ids. That [paid messages twice](../bugs/files/renamed-messages.md), so it now names only the claim.

`--late` could have named a height, so that it expires. That would break every present use of it, and the lasting claim gives the same safety.

## Files that 0.2.0 began

They have no claim, so a first run seeks the ids that its rows might have had. `crates/files/tests/ids.txt` was written by the reader of 0.2.0, and `claims.txt` beside it pins the claims.

## The cost

One replica and the command shared four cores of a busy machine. Each file had 20,000 rows, and ran once. The new build was compiled with less optimisation than 0.2.0, so small differences mean nothing.

| | 0.2.0 | First run | Second run |
|---|---|---|---|
| CSV with account numbers | 0.14 s | 0.29 s | 0.30 s |
| With an accent in each reference | 0.17 s | 10.4 s | 0.23 s |
| From a listed payer whose bank has a settlement account | 0.17 s | 10.7 s | 0.31 s |
| pacs.008 with a `TxId` each | 0.32 s | 0.72 s | 0.71 s |

The ten seconds are searches for what 0.2.0 may have paid. Feeds show claims as refused transfers.
