# Tests changed for the status page, a fork under a lost pack, titles and killed commands

A second reading judged five changes. Two are as strict as before, one is rightly different, and two check a little less.

## As strict

`voters_are_copying_the_history_that_only_a_released_voter_holds` has the same cluster and the same demands. It now expects the advice that names observer 7, which is more exact. It was read, and not run.

`ids_with_since_are_paid_past_retention.py` now demands that `status` warns and that no voter's report names a member. `floor raise` must still name exactly member 1, and nobody in the control. Both forms were run past the changed lines, but not to their end.
The case reads neither the raw page, nor an observer's report, nor `floor show`. Its opening comment still says that `status` names the member.

## Rightly different

`decayed_last_pack_is_replaced_from_a_fork.py` now accepts a refused restore, but only if the pack has decayed and the output names a fork. The old demand could not be met, since the payment's only copy is gone. A restore that yields the fork still fails the case.
A run reached the new alarm, and the control restored the payment. The opening comment still describes the bug as present.

## A little less

`a_title_is_passed_over_only_if_it_changes_nothing` lost `Unit: Thousand Euros` and `Unit: Minor Units` with the fix that was undone. It is again as it was before that fix, but the two lines need not have gone: a run showed that both titles are still refused. They would guard the next attempt, and should come back. They were put back after this reading.
`business_unit_in_a_title_refuses_a_file.py` is unchanged, shows its bug again, and holds with its control.

The storm has the same workload, kills and random draws, so it reaches the same trigger. It was read, and not run. Its old dating was wrong, because one thread can repeat the other's killed command.
The new dating is sound but looser. The list of starts is never emptied, so each such attempt is dated by the run's first command with a short limit, even one that ended in time.
The rules on time therefore say little about these payments. The judge dates a killed command that is never repeated almost as early, and no other request's date changes.
