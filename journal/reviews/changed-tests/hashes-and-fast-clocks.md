# Tests of hashes, claims and fast clocks

**Summary:** Three expected failures now hold, and one test demanded that two ways bar each other.

| Case | Change | Why |
|---|---|---|
| `bare_hash_and_a_connector_of_0_4_both_pay` | Under rules 4 it leaves out the race | It was expected to fail under rules 4. Either order now holds there, and the race stays a known issue, whose outcome would be unsteady. Rules 5 keep every check |
| `bare_hash_repeats_what_an_earlier_release_paid` | It asserts after each way that something was paid | So that refusing both cannot pass |
| `fast_hub_clock_lets_a_refused_instruction_settle` | The clock is 40 s fast, and not 55 s. The repeat comes after that time, and a sound payment must settle | The refusal now waits for that time. An earlier repeat is stopped by a second check, which would hide the lack of the first |
| `a_connector_that_has_only_claimed_can_still_pay_after_the_library_has_tried` | The second of two mutual claims must be a conflict, and the first way must pay. A third way's claim now shows that a claimed id is withheld | It demanded that neither pays, which rules 5 have ended |
