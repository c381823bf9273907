# Changed tests: three changes that the record lacked

The audit found these. They were judged by someone who made none of them.

| Change | Was the old test wrong? | As strict? | Now |
|---|---|---|---|
| 1b8aaf5 added `with_any_replicas_down_the_worst_site_is_within_10_ms_of_its_floor` as ignored | No. The system misses its limit, by up to 2 ms on the scenario seeds 0 to 20 | **No.** The limit was kept, but a test that never runs demands nothing | It runs on every seed, with the same limit, as an expected failure |
| 103c869: `no_file_of_another_timeline_is_used_or_changed` lets a start succeed beside any stray file, where it allowed only a snapshot | No, but the new one asks more: it puts files back one at a time, and a lone index is rightly made again | **Not quite.** It gained a comparison of every header, but no longer demands a refusal for a file of blocks. We ran it to see which pass: only lone files of blocks whose numbers belong to indexes with no blocks at that replica. Those were left unchanged, and no header differed | Kept. A stray file that was really used is the bug L11, whose fix has tests of its own |
| 2344847: `an_interrupted_recovery_is_finished_by_the_next` waits for "Run \`kestrel recover" in the status, and not for "different timelines" | Yes, by reading. The empty disks now follow the survivor into its timeline, so the old words may never show | **Looser.** The status gives the same advice before the order too, so this line shows only that the advice is not withdrawn. But `begin_to_recover` checks that the survivor has moved, and a unit test of the diagnosis pins the old words | Kept |
