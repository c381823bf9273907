# Each restart lets wrong clocks carry the date another day ahead

**Status:** fixed.

## How it showed

A review of the known issues found it. All clocks step 23 hours ahead, the replicas restart one at a time, and the clocks step as far again. Payments are then dated 46 hours ahead, and nobody has confirmed that.

## Cause

A replica added up the steps that it had followed only in memory. One that had forgotten them was enough, since the others follow a date that a peer has reached.

## Fix

Each replica keeps the sum in the file `date-gain`, and tells its limit in its heartbeats while the sum is over a minute. A replica takes the limit of peers that are a majority by themselves.

| Option | Outcome |
|---|---|
| Keep the first date and the raw clock beside the boot marker | A reboot forgets it. |
| Keep the sum on the disk alone | A replica that was down during a step, or is rebuilt, would follow the next one and lead the others on. |
| Hear it from the peers alone | A blackout forgets it. |
| Derive it from the blocks' dates and elapsed times | A blackout is missing from the elapsed time too, so blackouts would add up. It would also need new rules. |
| The disk and the peers | Chosen. |

A sum that outlives the process would also gather the raw clock's drift, and reach a day after some decades. So it shrinks by a thousandth of the time that passes.
A pause of a machine looks like a step to it. In the first version, two paused machines of five saved theirs, the others took it, and a later blackout of five hours needed a confirmation.
So a replica counts no step while a peer accuses it of lost time, and a minority's limit is not taken.

An independent test broke the first version. A process that had started in doubt told no limit, so a replica that had missed the first step heard too few, and followed the second.
Such a process now counts from its log, and no peer takes that limit for its own, since the log may be old. And taking a limit is no longer the only guard: a replica follows a date only if a majority of the voters, itself included, tell no lower limit. Each majority includes one that followed the last step.

A step while all replicas are down still looks like a longer blackout, and is not added.

## Test

[`restart_lets_wrong_clocks_add_another_day`](../../../check/cases/restart_lets_wrong_clocks_add_another_day.py), `restarts_in_doubt_let_an_absent_replica_add_a_day.py`, `restarted_replica_ignores_the_limit_of_a_confirmed_ledger.py`, `third_replica_follows_the_clocks_before_it_hears_two_limits.py`, `pauses_of_a_minority_shorten_the_blackout.py`,
`machines_that_were_paused_do_not_take_that_for_a_step_of_the_clocks`, `a_majority_follows_no_step_that_one_of_it_knows_to_be_too_many`, `steps_add_up_across_restarts_absences_and_lost_disks` and `one_machines_pause_does_not_shorten_the_blackout_that_needs_no_operator`.

## Cost

Wire version 7, in which such heartbeats are about 16 bytes longer. After steps, or after a pause of most machines, the blackout that needs no confirmation is shorter by their sum. A confirmation ends the count.
