# One member's search stalled every gateway

**Status:** fixed.

## How it showed

An independent test of the guards found it. A member returned its own payment one unit at a time, and then sent each gateway 1,024 acceptances of its id.
Another member's return and its repeat took over 10 s instead of 0.01 s.

## Cause

Each return makes one more block mention the id, and a search that finds nothing reads them all. The resolver ended a member's turn only between searches.
A search also read all of a segment's postings again for each block, and was not charged for that.

## Fix

Every search for an id stops once it has cost a turn, and goes on from a bookmark in the member's next turn. The bookmark keeps any gap that the search has passed.
A walk reads a segment's postings once, and is charged for them.

## Test

[`one_members_lookups_stall_every_gateway`](../../../check/cases/one_members_lookups_stall_every_gateway.py), and `a_search_through_many_blocks_takes_many_turns_and_ends`.
With 42,000 returns, the other member's median went from 7 ms to 13 ms during the attack.

## Cost

A search through several large blocks takes several turns. A hostile batch still keeps the resolver's thread busy until it ends or its caller goes.
