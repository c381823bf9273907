# `recover`, `open` and `bootstrap` succeeded while a replica was still untrusted

**Status:** fixed.

## How it showed

`a_snapshot_of_the_timeline_that_was_given_up_is_not_trusted` failed on a fresh clone, and then once in 192 runs, 48 at a time. It kills one of three replicas just after `kestrel open`.
Another was still untrusted. A barrier needs a trusted majority and a recovery round needs every replica, so nothing served.

## Cause

`recover` and `bootstrap` returned once a majority served, and `open` did not look. `restore` works offline, and is followed by `bootstrap` and `open`.

## Fix

All three now end by waiting until every replica that runs serves, and fail if one does not in time. The stall itself is right, since an untrusted replica may not vote.

What cannot wait is done first. `bootstrap` deletes its key and `recover` writes the profile as soon as a majority serves, and `open` lets the members in before it waits.
A replica that has stopped answering counts as crashed, as [A5](A5-recover-waits-for-a-told-replica.md) demands, and the command names it. `recover` and `open` still wait for it if its peers hear that it is untrusted.

## Test

`crates/cli/tests/operating/stragglers.rs`. The window is only milliseconds wide, so the tests stop the command with `SIGSTOP`, let the cluster come up, restart one replica behind a partition,
and then let the command go on. All four failed before the fix.
