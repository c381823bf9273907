# The id of a row that names its payee by IBAN

**Status:** checked by a second reader, from the diff.

**Summary:** `the_ids_that_are_made_never_change` expects the payee's IBAN in one of its four names, where it expected the account. It is as strict.

Commit 71f615e0 changed the name from which such a row's id is made, since [customers who share a settlement account](../files-feeds-and-id-filters.md) would otherwise be like rows.
The test still pins all four ids exactly. No release made the old ones, so no file is paid twice by the change. After the first release, the same change would pay every such file again.
