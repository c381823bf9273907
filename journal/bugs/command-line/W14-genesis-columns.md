# W14: a misspelt genesis column turned yen into euros

**Status:** fixed.

## How it showed

The audit gave `kestrel init` a file whose fourth column was named `Currency`, as a spreadsheet would write it. Every account opened
in euros, and a million yen could be paid into a euro account. Of two columns with one name, the second was dropped just as silently.

## Cause

`GenesisAccount::from_csv` looked for the columns that it knew, and passed over the rest. `currency` is optional, so nothing missed it.

## Fix

Each column of the header must be one of the four known ones, and must appear once. The error gives the column's name.
`kestrel init` reads the file before it creates anything, so nothing is written.

`kestrel-lab` has the only other CSV inputs. It gives its genesis to `kestrel init`, so this check covers that too. A trace has no
optional column, so a misspelt or repeated one was an error already. The table of delays has no header.

## Test

`genesis::a_column_that_is_unknown_or_repeated_is_refused_by_name`, in `crates/ledger/tests/ledger`.

## Cost

A file with a further column, such as the accounts' names, must now be given without it.
