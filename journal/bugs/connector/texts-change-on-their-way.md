# A payment's names, texts and reasons change on their way through the connector

**Status:** fixed.

## How it showed

An independent test that connected a bank's hub found it. None of these gives a warning.

1. The lines `Invoice 17` and `250 less the deposit` arrive in JSON as `Invoice 17250 less the deposit`.
2. A body whose charset is only in its `Content-Type` is misread, so that `Młyn` is paid as `M³yn`.
3. A tab or a carriage return arrives as an escape of six characters.
4. A rejection or a return with its reason in `Rsn/Prtry` reaches the payer as MS03.

## Cause

1. `Fields::transaction` joins lines with nothing, to undo the cut in a long JSON text.
2. `Connector::send` never reads that header, and `decode` guesses.
3. `printable` applies a terminal's escapes to values that go to a program.
4. `reason` reads only `Rsn/Cd`, although recalls read both.

## Fix

1. Lines are joined with a line feed, except after one of the full length.
2. The header's charset is obeyed where the body shows no encoding. The other reading can give other ids, so the transactions that differ are first looked up as 0.4.0 read them. If any is recorded, that reading is sent again.
3. Names and remittances keep tabs, carriage returns and the three marks of direction. Identifiers are escaped as before, since ids follow from them.
4. A rejection sends a proprietary code of four characters, unless its offer was already rejected with MS03. A return still has MS03 in the ledger, as its registration demands, and its reader is given the proprietary reason from its details.

## Test

[`lines_of_a_remittance_are_run_together`](../../../check/cases/lines_of_a_remittance_are_run_together.py), [`charset_of_a_request_is_ignored`](../../../check/cases/charset_of_a_request_is_ignored.py), [`tab_or_line_break_reaches_the_payee_as_an_escape`](../../../check/cases/tab_or_line_break_reaches_the_payee_as_an_escape.py) and [`proprietary_reason_becomes_not_specified`](../../../check/cases/proprietary_reason_becomes_not_specified.py).

## Cost

A body in such a charset takes a barrier, and a search for each transaction that is not ASCII. A rejection with a proprietary reason takes a barrier and two searches. A library that reads the feed still sees MS03 for such a return.
