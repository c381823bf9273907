# A semicolon in a reference paid a wrong amount

**Status:** fixed. [CSV now states its total, and no title is interpreted](../../decisions/totals-of-files.md).

## How it showed

An independent test of the clients and files wrote `Invoices 17;18` without quotation marks before the amount, and 18.00 was paid.

## Cause

A row with more cells than its header was examined only if the delimiter was a comma.

## Fix

It is examined too if a reference or a name stands before a required column.

## What was tried or ruled out

A row with every cell in quotation marks was doubted too (`single_row_with_a_last_semicolon_is_refused.py`). Decimals were sought only in a cell's last bytes, which took a date for an amount and missed `700,00 €` (`date_in_a_reference_refuses_rows_with_a_last_semicolon.py` and `semicolon_in_every_reference_pays_wrongly_beside_a_currency.py`).

Decimals in the last required column excused a long row, even the tail of `Rent 01.27;02.27` (`split_reference_with_a_point_pays_a_wrong_amount.py`). They no longer do if more decimals follow and the rows differ in length. And that column was taken for the amount's, which refused sound rows that end in a comma (`rows_with_a_last_comma_are_refused_if_the_payee_follows_the_amount.py` and `directory_with_a_last_comma_stops_every_file.py`).

What is left has no fix. Under `name;to;amount;reference`, one export writes `Mill;201;700;4711;` to pay 700 to account 201. Another writes the same bytes to pay 4711 to account 700, whose name is `Mill;201`.

## Test

`check/cases/semicolon_in_a_reference_pays_a_wrong_amount.py`.
`unquoted_row_with_a_last_semicolon_is_refused.py` shows what is left, and is expected to fail.

## Cost

Several rows that are all equally long pass, even if each is split, unless a number with decimals stands beyond an amount with none (`semicolon_in_every_reference_pays_wrong_amounts.py`). A sound file of one such row needs quotation marks. A first fix refused them, and so refused sound files (`sound_file_with_a_last_semicolon_is_refused.py`).
