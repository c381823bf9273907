# CSV states its total

**Status:** current.

**Summary:** `file send` demands the total of CSV, and a title is never interpreted. The reader refuses only what a total cannot show.

## The problem

CSV has no end mark and no unit. The reader guessed: it sought currencies and units in a title, compared a last cell with those above it, and judged whether `1,250` was one cell or two.
"Montants en centimes" still paid 1250 as 1,250.00, and "Schweizer Franken" paid euros although `--total` was right. `SOS Plumbing` was refused for naming a currency.

## The options

| Option | Result |
|---|---|
| More words and languages | The third such fix still missed French, and refused more firms |
| Refuse any file without its last line break, or with a title | Spreadsheets save both |
| **Demand a control total, as NACHA and SEPA files have** | No amount is zero, so a lost row, a split amount and a cut amount each change the sum |

The total must have the currency's decimals, or a system that exports cents would state a total that agrees. The refusal of a missing total does not print the file's own sum. A repeat needs none, since the claim shows the file to be the same.
A genesis has its total in minor units for each currency, which names the currency too.

## What a total cannot show

| The damage | The reader |
|---|---|
| A title names another currency | demands the currency of any file with a title. `sep=;` is no title |
| A text splits between the amount and a later account | refuses a surplus cell there, and rows of unequal length. A row that is split and omits its last cell has the bytes of a sound one, so it also refuses any row in which a later cell could be that account |
| The file is cut in its last account, or before a `bic` that makes a number a bank's customer | demands the last line break. An IBAN checks itself. The directory has no total, and gets the same checks |
| The file is cut in a UUID, which a program may pay too | demands the last line break |
| The file is cut in any other id, or in a reference | pays the right amount to the right payee. The whole file is then a changed one, and is not paid again |

The first rule for cuts looked only at the last cell's column, and missed the `bic`.
