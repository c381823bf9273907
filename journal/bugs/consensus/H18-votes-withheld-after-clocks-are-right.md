# H18: Votes that wrong clocks had withheld stayed withheld once the clocks were right

**Status:** fixed.

## How it showed

In simulator seed 19476 at `14e4468f`, a new ledger's first blocks reached one follower, and the leader's disk was wiped. Then the clocks were set back. A recovery round gave those blocks to the other two, which never voted again.

## Cause

By the clocks, the first date was far ahead, so the two withheld their votes. That is a stated limit, and it stays: they see just what they would if the follower were stolen and had made the blocks up.
On an older ledger, clocks that are set back stall nothing, because only a step of the date counts.

But a voter judged each block once, when it arrived, and then waited out the whole error on its monotonic clock. Correcting the clocks did not help until it was restarted.

## Fix

A voter that withholds its vote keeps judging its blocks as if they had just arrived, and votes once they pass. A stolen leader gains nothing by that, since it could send the blocks at that later moment.

We did not exempt a ledger's first date from the bound. That would have ended this seed's stall with no operator, but would let a stolen first leader choose any date.

## Test

`votes_that_wrong_clocks_have_withheld_are_given_once_the_clocks_are_right`, in `crates/replica/src/ledger_time/tests.rs`.
The simulator never corrects these clocks, so seed 19476 [is expected to fail](../../reviews/changed-tests/strict-again.md).
