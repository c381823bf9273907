# Tests changed when requests were bound to their timeline

| Old test | New test | Why |
|---|---|---|
| `refused_request_settles_after_recover.py`, expected to fail | The same name, holding: the request names its timeline. The old script is `unbound_request_settles_after_recover.py`, still expected to fail. | A request that names none cannot be told from a first attempt. |
| `a_lease_that_is_rolled_back_as_far_as_the_ledger_gives_out_no_number_twice`, expected to fail | The same body, passing. | W3 is fixed. |
| The Python logbook's tests against a mock that names no timeline, or tells a retired client none | The same tests against the mock that does. A recovery in them now begins a timeline. | No release had such replicas, and the code for them is deleted. |
| `test_a_recovery_in_the_middle_of_a_call_gives_no_answer_of_the_other_copy` expected the overtaken payment to be recorded | It must not be recorded. | The timeline stops it. |
| `test_a_copy_that_has_lost_is_told_no_answer_of_the_winner_after_two_recoveries` and `test_a_sole_holder_binds_its_names_again_after_each_recovery` listed a binding that crossed a recovery | They list the marks, and bindings in order. The second still plants a binding without the one below it. | No binding can cross a recovery. |
| `test_a_payment_that_is_kept_without_its_binding_is_not_called_retired` in `test_marks.py` | The same body in `test_pledges.py`. | It needs the mock that has a feed. |
| The load of `three_of_seven_disks_keep_all_that_they_held_and_the_members_carry_on` expected each call to settle across a recovery | A call that ends with `Obstacle::Recovered` is sent once more, under its number. Any other error still fails, and each payment must still settle exactly once. | The client no longer carries a call into a new timeline by itself. |

## Checked by someone else

- **The load is as strict about money.** It repeats a payment only after `Obstacle::Recovered`, once, under its number, and the final balance is still exact.
  It no longer demands that one call outlasts a recovery, which the changelog says.
- **The changed case is another test.** It is stricter for a request that names its timeline. The original still fails, for logbooks too, and the known issues list both.
- **The other rows are as strict.** The lease's test has the same body, and the changed assertions of the Python tests forbid more than before. See [the review](../timelines-and-cuts.md).
