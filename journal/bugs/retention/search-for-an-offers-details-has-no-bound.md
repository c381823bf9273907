# A statement's search for an offer's details had no bound

**Status:** fixed.

[A review](../../reviews/shares-of-a-gateway.md) found this by reading. A statement with details looks up each accepted offer by its id. If the offer was below the floor, the search went on through every block with a notice or a return of that payment. The other party can add any number of those, and the search held a reading thread meanwhile.

The review thought that the search would have to be resumed across turns. But an offer comes before its end, its notices and its returns. So the search now stops at the first block that has one of those and not the offer, and a gap below that block still makes it retryable.

The test is `the_search_for_an_offers_details_ends_at_its_first_notice` in `crates/store/tests/history/pages.rs`. It counts the reads beside 1,000 blocks of notices.
