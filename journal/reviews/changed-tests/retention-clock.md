# Changed tests: the retention clock and the agreed time

`ArchiveJob::AgeUntil` has [a second field](../../bugs/retention/L4-wrong-clocks.md#retention-under-clocks-that-are-ahead). Tests that build the job pass `None`. The functions `least_age_under_clocks_that_are_ahead` and
`kept_under_clocks_that_are_behind` drive a history without a replica, and now also tell it the agreed time, as a replica does. No assertion, limit or expected message has changed.

Reviewed and run: as strict. Each function gives the lead that the history used to work out itself, and both of their tests fail if the last lead is kept in place of the least. Tests that pass `None` no longer reach that limit,
but the new ones do: one fails if the replica sends no lead, and another if it takes the lead from its own wall clock.
