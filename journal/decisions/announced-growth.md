# A growth is announced before it happens

**Status:** current.

**Summary:** Under rules 4 the roster first lists a growth's newcomers as candidates. A voter that has stored that list answers no roll call until each candidate has said that it knows of no later epoch.

## The problem

A minority of the new voters can be a majority of the old. If their disks go back and the other old voters never stored the closing block, a roll call goes on with the old epoch, and the new one's payments are lost.
[Two attempts](../bugs/consensus/growth-that-sleepers-never-stored.md) had failed. Release 0.3.0 could only wait after the change, and report it. A closing block cannot be taken back, so the safe step has to come before it, and must be one that can be withdrawn.

## The rule

1. A growth promotes only candidates, and needs as many old voters to have synced that roster as make a majority of the new. One of them keeps it, whichever minority goes back.
2. Every voter with such a roster asks every candidate afresh in each round, before it answers the second phase.

The question is the existing challenge, whose answer names the newest epoch that its sender knows. So no message was added. Candidates are not listed at seven voters, and a single one is not asked, since neither can make a growth.

## The options

Only the first of each pair was built. The others were argued.

| Chosen | Rather than | Because |
|---|---|---|
| Each voter asks the candidates of its own final roster before it answers. | The caller asks those of the best log. | An old disk may end in a later term without the announcement, as in Raft's figure 8. A withdrawal that is not final must not count either. |
| The question is the existing challenge, whose answer names the epoch. | A new message. | The wire does not change. |
| The certificate of a block that sets the roster is synced at once. | A start searches the log's tail. | The links to observers follow the final roster. |
| A vouch only makes its own replica trusted. | A vouch waives the candidates. | A true vouch for a voter that slept through the growth would fork the ledger. |
| `roster admit` announces, and `roster change` announces whoever is left. | Only `change` does. | With approvals every growth would take a third order. |

A disk that is known to be stale waits for no candidate, since it may have missed a withdrawal.
A restored ledger withdraws the old cluster's candidates, which would hold up its first roll call.

## The model

[`experiments/epochs`](../../experiments/epochs/README.md) checked a growth from three to five, with two disks that go back: `rosters=ABC,ABCDE terms=2,1 blocks=1,1 faults=2 of=Revert`. With `late`, faults strike only once the new epoch has certified a block.

| Run | Result | States |
|---|---|--:|
| The rule | holds | 146,073,601 |
| The rule, `late`, with and without the check of progress | holds | 5,358,880 |
| The same, with three announcements and withdrawals | holds | 43,875,379 |
| A witness that has not synced the roster counts | a stale read | 324,130 |
| A candidate's answer from before the round counts | a stale read | 1,809,436 |
| A witness of an earlier announcement counts | a stale read | 14,357,299 |

CI also demands a stale read for no announcement, which is release 0.3.0, for a mere majority of witnesses, for asking only by suspect voters, and for hearing one candidate.
A check of progress under a blackout or a wiped disk did not end within 40 minutes. The growth from five to seven is checked only by the simulator and on real processes.

[The results](../../experiments/epochs/RESULTS.md#the-announced-growth) list every run. A search for the shortest trace found nothing in three minutes and 6 GB, so they go depth first.

## The simulator

Amid its other faults, only 3 of 360 seeds of `epochs` set a growth back. One seed in ten now begins with a growth, and 16 were set back. Its machines have ids below 7, so they grow only after the first epoch.

## The cost

While two or more candidates are listed, a blackout waits for them too, or takes a vouch. No growth is possible under rules 3.
The wait after the change, the reports of who had stored it, and the file `handovers-stored` are gone. The status still doubts a growth from before rules 4 while a voter that it released is not seen to have stored it.
