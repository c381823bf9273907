# A business unit in a title refused a file

**Status:** fixed. [CSV now states its total, and no title is interpreted](../../decisions/totals-of-files.md).

## How it showed

An independent test of the fixes to files found it. Files that 0.2.0 reads were refused for titles such as `Unit: Thousand Oaks`, and for the reference `123.45/AB` after a whole amount.

## Cause

Any word after `unit` counted as a unit, and any letters after a number as a currency.

## Fix

A business, operating or organisational unit is no unit of money, and `cents as decimals` names none.

## What was tried or ruled out

A first fix took two capitalised words after `unit` for a name, and a number that a stroke joins to letters for a reference. It was undone, since it paid `2,150.00/month` as 2.00, and a file under `Unit: Thousand Kronor` in plain euros.

What is left has the same form as a file that must be refused: `Unit: Minor Works` as `Unit: Minor Coins`, and `50,123.45/AB` as `50,123.45/PA`. Only a list of all words could part them. The error names the line, and removing the title or writing `50.00` changes no id.

Not even a list would do. One sender writes `50,123.45/AB` for 50 euros and a reference, and another for 50,123.45 and a suffix. One heads a file `SOS Plumbing` as the name of its firm, and another for plumbing bills in Somali shillings (`firm_with_a_currency_code_in_its_name_is_refused.py`). The bytes are the same, and only a refusal pays neither wrongly.

## Test

`a_title_is_passed_over_only_if_it_changes_nothing`.
[`business_unit_in_a_title_refuses_a_file`](../../../check/cases/business_unit_in_a_title_refuses_a_file.py) shows what is left, and is expected to fail.
