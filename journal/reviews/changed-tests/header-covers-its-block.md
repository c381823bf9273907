# Changed tests: a header covers its block's bytes

[F10](../../bugs/security/F10-holds-from-under-no-hash.md) changed `requests_root` and raised the versions of four files and of the wire. The golden files, the receipts' vectors, the two hashes in `the_format_is_pinned` and the pinned greeting were renewed.
The history's model passes its block's bytes to the tree. The fuzzer's check of backups is stricter, since it also compares each block's bytes. `forged_holds_from_passes_an_audit.py` is unchanged, and is now expected to hold.

Reviewed and run: as strict or stricter, and no assertion was removed. In the vectors and the golden receipts only hashes and signatures changed. The golden reports also gained the field `only_key`, which is no part of this fix.
`forged_holds_from_passes_an_audit.py` finds its bug in the build before the fix, and holds now. `a_header_commits_to_every_byte_of_its_block` fails if the leaf leaves out the block's hash. The golden tests, the history's model and the fuzzer were not run for this review.
