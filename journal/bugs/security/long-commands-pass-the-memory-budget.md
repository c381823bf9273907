# One member's feeds took gigabytes

**Status:** fixed.

## How it showed

An independent test of the guards found it. A member sent 1,100 long `set_roster` commands, and opened 120 feeds just below them. The replica grew by 0.8 to 2.7 GB, against a budget of 128 MiB.

## Cause

A page is charged only once it is encoded, which is sound while pages are small. But a page was bounded by its count of transfers, and a command of any length counted as one. So each page took over 20 MB.

## Fix

A command counts as one transfer for each 128 of its bytes, in every page of a feed or of a search for payments.

## Test

[`feeds_pass_a_members_memory_budget`](../../../check/cases/feeds_pass_a_members_memory_budget.py). [`refused_rosters_pass_the_limit_on_history`](../../../check/cases/refused_rosters_pass_the_limit_on_history.py) checks the size of a page.

## Cost

None.
