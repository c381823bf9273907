# After a blackout, one broken link stalls all seven

**Status:** open.

## How it showed

An independent test of the fixes cut the link between the last leader and the only follower that held its last block, and rebooted all seven. Release 0.2.0 serves then.

## Cause

[The leader doubts its own last block](restored-leader-keeps-rivals.md), and answers no roll call until its own has ended, which needs all six links.

## Fix

None has been tried. The doubt stays, since the bug that it prevents loses data. Mending the link, or vouching for that leader, ends the stall.

## Test

`check/cases/blackout_with_one_broken_link_stalls_all_seven.py` is expected to fail.
