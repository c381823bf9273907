# Reading a genesis file

**Status:** partly replaced by [totals of files](totals-of-files.md).

**Summary:** `init` reads what spreadsheets save, refuses whatever is ambiguous, and prints each currency's total.

## The problem

A genesis is final, and four things went wrong when it was tried as a new user would. A blank currency among dollars became euros.
Any three capitals passed for a currency. A file that ended in the middle of a balance was accepted without a word. And files with
semicolons, capitals or empty cells were refused.

## The options

| Question | Options | Chosen |
|---|---|---|
| A blank currency | Euros with a warning; the file's other currency; refuse | Refuse, if the file names any currency but euros. Either guess can be wrong for ever. |
| The delimiter | Count characters, as sniffers do; try each against the known names | The known names. That also finds the header below a title, and cannot be misled by the data. |
| `1,234` and `12.50` | Guess by the delimiter; refuse | Refuse. Balances are in minor units, and a separator suggests major ones. `1,234,567` and `1 234` can be read only one way, and are accepted. |
| A file that is cut short | Demand a last newline; print totals | Totals, and `--total` for scripts. Many editors write no last newline, and a cut between lines leaves one. |

A number above the header, or in a column with no name, is an error, so that a sorted sheet or an unquoted `5,000` loses no money.
