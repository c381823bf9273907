# `archive fill` stopped at a damaged pack

**Status:** fixed.

An independent test of the operator's tools found it. One pack that every copy had lost ended each run, so the sound packs below it were never filled. If that pack was absent and lay above the last snapshot, the command filled nothing, since a reader demands a whole archive.

The command now opens the archive despite its holes, and passes over a damaged pack as over an absent one. The block below is proven by its certificate. It still exits with 1, and says how many blocks are missing.

`fill_stops_at_a_damaged_pack.py` and `fill_refuses_an_archive_that_lacks_a_pack.py` show it. It costs nothing.

The same test found that the command called the history of an empty data directory whole, since that has no gap. It now refuses a disk with no block, as `fill_calls_an_empty_disk_whole.py` shows.
