# A few members cut the others to 1,024 offers or returns

**Status:** fixed in part.

## How it showed

The manual listed it as a limit. Eight members at the default limit on offers, or four at that on returns, left every other member 1,024.

## Cause

Beyond a common bound on memory, each member was left a fixed number of rows, which was chosen for 10,000 members.

## Fix

Under rules 3, each is left an equal share of 8,388,608 rows, and at least 1,024. That is 262,144 with 32 members, and 9,320 with 900.

## Test

`rules_3_leave_each_member_an_equal_share_and_never_less_than_rules_2`. No test fills a real table.

## Cost

At worst the tables take 1.3 GB and 1.4 GB more than their bounds, as they already could with 8,192 members.

## What is left

A few members can still cut a large bank from its limit to its share. A reservation that the operator sets for each member would need a new field in every member's row, and so in every digest and snapshot.
