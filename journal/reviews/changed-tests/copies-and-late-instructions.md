# Tests changed for copies of files, lost details and early dates

Three fixes refuse what was paid before, each with an option that pays it. These tests relied on the old answer.

| Test | Change | Why |
|---|---|---|
| `files_kit.py` | Before rules 4 it gives a message `--without-details`, unless the case sets `vouches = False` | About seven cases send messages under rules 3. With the option each meets the very checks that it met before |
| The ten older cases that set `means_copies` | Their files have `--again` | They send equal rows under several names within seconds. The new refusal would stop their sound files, and stand in for the refusals that they demand |
| `clearing_day_outlasts_three_lost_sites.py` | Its second and third payrolls have `--again` | They are equal to the first |
| `a_file_whose_first_run_is_past_retention_is_not_paid_again` | Its three new files have `--again` | They are equal to the first |
| `parties_wait_for_rules_4.py` | It demands the refusal, sends with `--without-details`, and demands the warning on a repeat | It demanded [the bug](../../bugs/files/message-without-its-details.md) |
| `equal_file_under_a_new_name_is_paid_again.py` | It no longer demands that the copy exits with 0 | It was expected to fail. The sum that it demands is the same |
| `refused_acceptance_settles_after_a_recovery.py` | It also runs under rules 4 | A deadline now stops its acceptance too, which could hide a fault of the guard |
| `new_message_with_a_local_time_is_refused_after_a_recovery.py` | It demands 409, then 200 with `after-recovery`, and 200 at once for a time that no zone makes older. It demanded 200 at once | **This is a weaker promise.** The old one cannot hold together with `eastern_local_time_lets_a_refused_message_settle.py`, and paying twice is worse |
| `instant_payment_that_a_paused_replica_holds_is_offered_late.py` | It waits until the replica has stopped | It was expected to fail. Once in 20 rounds on busy cores it found an offer after the fix, which a replica that had yet to stop could have made in time. It still fails under rules 4 |

## The second reading

A second reader compared each case with its old form, and ran none. Every sum that a case demands is unchanged, and so is every refusal. Two rows are less strict than they say.

- **The three cases that date their JSON a minute ahead have a weaker promise too.** They showed that a hub with a true clock is paid at once after a recovery, and it now gets 409 for a minute. That cannot hold together with `fast_hub_clock_lets_a_refused_instruction_settle.py`, so the old cases were wrong.
  But none of the three shows that JSON with a true clock is paid without the option once that minute is over.
- **The cases that send through `files_kit.py` no longer send as a user does.** If the guard against copies refused an honest repeat under the same name, they would not notice. Only the three cases that set `vouches = False` would.

The last repeats of `clearing_day_outlasts_three_lost_sites.py` have `--again` too. On busy cores all four killed runs of its first payroll could end before claiming its name, and that payroll was then rightly taken for a copy of the second. The sums that it demands are unchanged, and a name that is known ignores the option.

Later, `second_customer_is_refused_after_the_previous_release.py` also came to need `--again`, since it sends a refused message's rows under a new name.

A third reader checked those two changes against the code, and ran neither.

- **The clearing day is as strict about money.** Only `copies.rs` reads the option, and only for a name that is new, so a row that was paid twice still breaks the exact sum. The case no longer shows that a repeat needs no option. The file cases that do not set `means_copies` do.
- **The second customer's case shows a weaker promise.** Its rows were never paid, and the first refusal advises only a new name. A user who follows that advice is refused once more, and only then told of `--again`. The known issues name both steps.
