# A long search cannot pass a pack that the archive has lost

**Status:** fixed.

An independent test of [the outline's repair](../../decisions/repairing-the-outline.md) found this. A search with 16 or more archived results below a lost pack fails as retryable on its second page, for as long as the pack is lost. A `since` above the loss gives the rest. Release 0.4.0 served no old read at all then.

Only a first page may pass over a loss, since the clients read `truncated_before` only there. The first page now names the highest loss in the search's whole range, and the client gives that height back with each cursor. A later page passes over losses below it. It still fails at one that has appeared since, and for a client of 0.4.0, which would otherwise take a part for the whole.

The tester also saw once that statements which are bounded by a time fail while the very block below the floor is lost, since `height_at_reaching_back` reads its header.

`search_by_reference_cannot_pass_a_lost_pack.py` shows the fix.
