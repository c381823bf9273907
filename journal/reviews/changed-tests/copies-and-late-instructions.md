# Tests changed for copies of files, lost details and early dates

Three fixes refuse what was paid before, each with an option that pays it. These tests relied on the old answer.

| Test | Change | Why |
|---|---|---|
| `files_kit.py`, for all cases that send through it | It gives `--again`, and before rules 4 `--without-details` for a message, unless the case sets `vouches = False` | About ten cases send equal rows under several names within seconds, and about seven send messages under rules 3. With the options each meets the very checks that it met before, and neither new refusal can stand in for the one that it demands |
| `clearing_day_outlasts_three_lost_sites.py` | Its second and third payrolls have `--again` | They are equal to the first |
| `parties_wait_for_rules_4.py` | It demands the refusal, sends with `--without-details`, and demands the warning on a repeat | It demanded [the bug](../../bugs/files/message-without-its-details.md) |
| `equal_file_under_a_new_name_is_paid_again.py` | It no longer demands that the copy exits with 0 | It was expected to fail. The sum that it demands is the same |
| `connector_outlasts_a_recovery_and_retention.py`, `refused_instruction_settles_after_a_recovery.py`, `refused_acceptance_settles_after_a_recovery.py` | Their new JSON after the recovery is dated a minute ahead, as other cases do after a rise of the floor. The last also runs under rules 4, since a deadline now stops its acceptance too | JSON of that minute [may be a fast hub's repeat](../../bugs/recovery/fast-date-outlives-a-recovery.md) |
| `new_message_with_a_local_time_is_refused_after_a_recovery.py` | It demands 409, then 200 with `after-recovery`, and 200 at once for a time that no zone makes older. It demanded 200 at once | **This is a weaker promise.** The old one cannot hold together with `eastern_local_time_lets_a_refused_message_settle.py`, and paying twice is worse |
| `instant_payment_that_a_paused_replica_holds_is_offered_late.py` | It waits until the replica has stopped | It was expected to fail. Once in 20 rounds on busy cores it found an offer after the fix, which a replica that had yet to stop could have made in time. It still fails under rules 4 |

## The second reading

A second reader compared each case with its old form, and ran none. Every sum that a case demands is unchanged, and so is every refusal. Two rows are less strict than they say.

- **The three cases that date their JSON a minute ahead have a weaker promise too.** They showed that a hub with a true clock is paid at once after a recovery, and it now gets 409 for a minute. That cannot hold together with `fast_hub_clock_lets_a_refused_instruction_settle.py`, so the old cases were wrong.
  But none of the three shows that JSON with a true clock is paid without the option once that minute is over.
- **The cases that send through `files_kit.py` no longer send as a user does.** If the guard against copies refused an honest repeat under the same name, they would not notice. Only the three cases that set `vouches = False` would.
