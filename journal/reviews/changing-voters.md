# Changing the voters

**Summary:** No payment was lost or answered wrongly. `status` could call a released voter erasable while it held the only copies of some history, and an interrupted `salvage --from` left no mark. Both are fixed. So is the wait of a second at a change.

## Findings

| | Found by | State |
|---|---|---|
| A released voter was erasable unless its report showed a block that the voters lack. A report shows none above its final height, or inside merged gaps. | Reading | Fixed, with a unit test: the report must show that it lacks them. |
| Nothing told an interrupted `salvage --from` from a whole copy, and the command could not be run again. | Reading | Fixed, with a test on real processes. A marker keeps `start` and `salvage` off the part. |
| A promoted observer that has not heard of its epoch answers `forbidden`, which is final, although the payment may have settled through a released voter. The Rust and Python clients pass it over. Plain gRPC and HTTP clients do not. | Reading | Fixed, with a test on real processes. No observer can know that it is still one, so each answers with the retryable `not_voter`. |
| A few payments wait about a second at a change. | Known | Fixed. See below. |
| While only released voters hold some history, `status` says that no replica in reach can supply it, beside the advice to keep them. | Reading | Fixed, with a unit test. A released voter's `/replaceable` always passed, and now goes by the same rule. |
| `order submit` does not check the history again for an order that drops a released voter, which may be 72 hours old. Running `roster change` again then says to erase it. | Reading | Both are fixed, the first with a test on real processes. |
| `recover` from a log that ends in an uncertified closing block makes the change final. It then waited for the old voters to serve, and never closed the new ones to members. | Reading | Fixed, with a test on real processes. The new voters are still open for a moment. Another test recovers new voters that have no block beyond the closing one. |

## The wait of a second

`kestrel-lab bench --rate 4000 --accounts 20000 --members 70 --seconds 6 --fault 2:replace:3` showed it in 4 of 6 runs, on four busy cores, and never at the new leader's site.
In the one run with metrics, sites 3, 4 and 5 waited, and voters 4 and 5 each counted one `resent` event more than the rest. The payments were due in the 200 ms around and *after* the election.
That points to forwarded batches that are lost between voters who stay, and wait for the forwarder's `RESEND_AFTER` of 700 ms and a probe. It does not point to the client's probation.

A wrong guess was that only the first messages of an epoch are lost. [A probe at the leader's first heartbeat](../../experiments/early-probe/forwarder.patch) left the wait in 4 of 4 runs, and was reverted.

The leader dropped them. Every voter takes a new generation early in an epoch, and its votes carry that news at once. Until its next heartbeat it then looked like a process that had been replaced.
Batches count towards no majority, so they are now taken from any current incarnation. In three runs each of the same command on a busy machine, the slowest payment took 1,161 to 1,351 ms before, and 453 to 638 ms after.

## What held

These ran on real processes with signatures and approvals.

- The runbook for three lost sites of seven: with step 4 first, with a newcomer not yet started, with steps repeated, and with a blackout just after.
- After all three voters were replaced, the released ones alone answered no payment and no read. Nor did two of them on disks from before the change.
- A backup with an increment across the change, and an archive made after it, passed `audit` with the founding profile.
- With the old voters on old or empty disks, `recover` from a directory of the old epoch found the new voters and changed nothing. From the same directory it recovered them after two lost their disks.

Both verifiers of receipts were read for retired keys at new heights and a new header under an old descendant. The changes to `peers/tests.rs` only follow new signatures, or are stricter.

## Not examined

A handover that a recovery voids, a reused id, an archiver that runs through a change, and `GetHandovers` as a load were not tested.
