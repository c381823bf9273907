# U1, U2, U3 and U4: a logbook's checks after a recovery

## How they showed

A [review](review-of-the-edge.md) of the repair to [W3](bug-W3-two-holders.md) found four faults, in both clients.

| | What happened | Cause |
|---|---|---|
| U1 | After a recovery, the copy of a logbook that had lost stopped the one that had won, for good. | It recorded its next binding before it looked for its anchor. That *stray* binding took a number which the winner needed. |
| U2 | After two recoveries, the loser was told "settled" of the winner's payment. | Two strays hid the winner's binding below them, and an opening checked only the last two. |
| U3 | A loser opened again past retention, and paid a name a second time. | Its star from before the recovery stayed in the file. |
| U4 | An open logbook paid nothing while the only replica that kept its anchor was down. | Every payment looked the anchor up in the history. |

## Fix

- The logbook looks *before* it binds.
- An opening checks the last eight bindings, and only reads them. It used to send them again, so a recovery during the opening had them recorded anew, as strays.
- It takes back the stars of groups that it finds lost, and all its stars once it has lost to a copy, and syncs that. An anchor that is past retention no longer counts as kept: the stars decide.
- `GetClient` now gives the name of the cluster's timeline, from the replica's memory. While that stays the same nothing has been lost, and the logbook reads no history.
  An opening sends the claim, the oldest of its requests, only if no binding vouches for the file.
- Each binding [names that timeline](bug-W3-two-holders.md#a-payment-that-outlived-its-binding), so one that is on its way during a recovery is refused. The eight matter only for replicas that name none.

| Option that lost | |
|---|---|
| Taking `history_missing` for `too_old` | After a recovery the number may be the other copy's, and a replica that is being rebuilt gives that answer too. |
| The timeline's tag in a feed's cursor | Two timelines share it once in 4,095, and each look would take one of the member's streams. |

## Test

In `clients/python/tests/test_forgetting.py`: `test_the_copy_that_goes_on_after_a_recovery_is_not_stopped_by_the_other`, `test_a_copy_that_has_lost_is_told_no_answer_of_the_winner_after_two_recoveries`,
`test_an_opening_that_a_recovery_overtakes_leaves_no_binding`, and the two `test_past_retention_a_copy_that_lost...`. For Rust, `the_copy_of_a_logbook_that_wins_after_a_recovery_goes_on` covers U1 and U3.
U4 is `check/cases/idle_logbook_stalls_while_a_keeper_is_down.py`.

## Cost

`GetClientResponse` has one more field. A payment takes as many round trips as before: one thread in Python made 18 a second, in one run like the review's.
An opening takes up to nine linearizable reads. A file that has lost to a copy is changed: its stars become spaces.

## What remains

An *opening* still needs the history of its last bindings. If only replicas that are down keep those, it ends as not yet known, as any retry of that age does.
