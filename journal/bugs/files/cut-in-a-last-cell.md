# A file that was cut within a cell paid wrongly, or twice

**Status:** fixed where the rows above show the cut. [Some cuts cannot be seen](cut-file.md).

## How it showed

An independent test of the clients and files cut one file within `"1,250.00"`, which paid 1.25. Another was cut within its last id, and the whole file then paid that row again.

## Cause

The reader did not notice a quotation mark that was still open, and doubted only a last amount.

## Fix

An open mark refuses the file. So does a last id, account or currency with no line break after it, if it has only the start of the form that all those above it share. A UUID's letters count as digits in that form, which a first fix had missed (`file_cut_in_a_uuid_pays_its_row_twice.py`). That holds only for ids, since it also took `BE` for `DE` (`belgian_iban_after_german_ones_is_taken_for_a_cut.py`). The first id must also have seven hexadecimal digits in a row, since `INV-2` passed for the start of `INV-1A` (`only_the_letters_of_a_hash_count_as_digits_of_a_cut_id`).

## Test

`check/cases/file_cut_in_a_quoted_amount_pays_a_thousandth.py` and `file_cut_in_an_id_pays_its_row_twice.py`.

## Cost

A whole file whose last account number is its shortest needs a last line break.

## What a test of the fix found

An id in groups of four hexadecimal digits was not taken for a hash, so a cut in it paid its row twice. Three such groups now count as one: `file_cut_in_a_grouped_hash_pays_its_row_twice.py`.
Dropping all hyphens was tried first, and refused `INV-2027-002`: `whole_file_with_lettered_invoices_counts_as_cut.py`.
