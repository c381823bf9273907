# A forgotten number of the files' client is used again

**Status:** fixed.

## How it showed

An independent test of the core sent four transfers under client 2^53 - 5: two numbers in a row, one that made rules 5 forget them, and the first again. Every replica then rewrote that segment of its history without end, at 140 MB a second, and called blocks lost.

## Cause

Rules 5 let that one client use a number twice. The history's index assumes that a client's runs never overlap, so each merge took the segment for damaged.

## Fix

Every number of that client whose count is 1,024 or more below the highest counts as used, whether it was or not. That covers all that can have been forgotten, and needs no state. A new file whose number is overtaken that far on its way is simply not remembered.

Joining the forgotten ranges into one would bar fewer numbers, but would cost each member another range, and the command would take it for a file.

## Test

`reused_file_number_has_a_segment_repaired_for_ever.py` holds, and `crates/ledger/tests/ledger/file_clients.rs` has the rule.
