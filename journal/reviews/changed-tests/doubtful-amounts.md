# Tests that changed when more doubtful amounts were refused

**Status:** a second reader found these as strict or stricter. The pinned `spelling` claim, which no release has made, changed too.

**Summary:** Two unit tests of the CSV reader gave it files that are now refused.

`a_row_that_an_export_has_damaged_is_refused` expected the lone row `1,2,5,150` to pay 5.00, which is [the bug](../../bugs/files/split-amount-in-a-short-row.md). It now expects that only beside a row which shows that amounts are whole, and a refusal otherwise.

`an_amount_that_could_mean_two_things_is_refused` now ends its file with a line break, since `1234.5` at the very end [may be cut short](../../bugs/files/cut-file.md). Its amounts and expectations are the same.

`crates/files/tests/claims.txt` pins one more claim, and the claim of a row's kind of id now holds the id too. No release has made that claim. The planted bug `file-series-not-looked-up` moved with its code, and keeps its test.
