# The filters of payment ids are replaced

`beyond_the_filters_budget_every_id_is_found_and_a_recent_since_costs_no_read` is deleted with the filters. A recent `since` no longer saves a read, since every held block is searched.
`ids::a_new_id_costs_at_most_one_read_at_any_age_and_none_while_the_filters_have_room` replaces it. It bounds the memory and the reads with no `since`, and demands that every id is found even with the latest `since`.

The planted bug `dropped-filter-covers` is gone with its code. `since-skips-a-block` and `unloaded-filter` have moved, and four are new.

An independent check found the new test stricter on every answer. It tries each id where the old one tried every 97th, with the latest `since`, and again after a restart.
One bound is gone by design: with filters that are too small, a recent `since` cost no read, and now each new id may cost one.
