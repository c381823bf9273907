# A3: A restore kept the name of the timeline

**Status:** fixed.

## How it showed

`GetClient` promises that nothing was lost between two reads that give the same name. It gave 0 before a restore and 0 after it, although the restore had lost a payment. So a batch that
was fenced with the old name was applied too. The project's own logbooks check their files when they open, but a member's own client that saves the name was misled.

## Cause

The name was the timeline's first term, and a restored cluster's terms begin anew.

## Fix

A restored cluster adds a number from its random id, which is smaller than a timeline's range of terms. Its names so differ from those of a cluster that was not restored, and from another restored one's
in all but one case in 268 million.

## Test

`a_restore_changes_the_name_of_the_timeline` in `crates/cli/tests/operating`, and `check/cases/restore_keeps_the_timelines_name.py`, which first showed it.

## Cost

In a restored cluster, the name that members see is no longer the term that `kestrel recover` prints.
