# Three old disks undid a growth that had released two paused voters

**Status:** fixed.

An independent test of [the fix for growths](old-disks-undo-a-growth.md) found this. Five voters grew to seven while two were paused, and that change released those two.
The other three then started on old disks, and the five served as the first epoch. They acknowledged a payment that was lost.

The count of voters that are awake was made only if every old voter went on voting. A released one keeps its disk too, so it is now made for every growth that drops none.
A second test then released the two in one change and grew in the next. So the count is made for every earlier epoch whose voters are all still listed.
Such a growth waits until enough old voters are back, or one is dropped. A dropped replica must still be erased.

The test is `growth_that_releases_sleepers_is_undone_by_three_old_disks.py`. As found, it asserted that the growth succeeds. It now wakes the two after the refusal, grows, and then makes the same faults.
The second is `growth_after_a_release_of_sleepers_is_undone_by_three_old_disks.py`.
