# A payment's names, texts and reasons change on their way through the connector

**Status:** open.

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

None yet. Lines should be joined with a line feed, except after one of the full length. The header should be obeyed, what XML can hold should be passed on, and all reasons should be read as a recall's are.

## Test

[`lines_of_a_remittance_are_run_together`](../../../check/cases/lines_of_a_remittance_are_run_together.py), [`charset_of_a_request_is_ignored`](../../../check/cases/charset_of_a_request_is_ignored.py), [`tab_or_line_break_reaches_the_payee_as_an_escape`](../../../check/cases/tab_or_line_break_reaches_the_payee_as_an_escape.py) and [`proprietary_reason_becomes_not_specified`](../../../check/cases/proprietary_reason_becomes_not_specified.py) are expected to fail.
