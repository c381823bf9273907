# K36: Dollars became euros in a genesis

**Status:** fixed.

## How it showed

A review of the migration found it. A file under the title "Balances in USD", with no currency column, opened accounts in euros.

## Cause

A title was never read. Payment files had the same fault.

## Fix

A title that names another currency than the one assumed, or a unit such as thousands, refuses the file. Codes, five symbols and the English names of common currencies are recognised. Any other wording is still passed over.

## What was tried or ruled out

Refusing every word that is a code would refuse "ALL staff", so everyday words count only where a unit would stand.

## Test

`nothing_that_is_ambiguous_is_guessed` and `a_title_is_passed_over_only_if_it_changes_nothing`.
