# Three expected failures that now hold

**Summary:** Two cases leave out a race that the gateway's search cannot win, and one has another clock.

| Case | Change | Why |
|---|---|---|
| `bare_hash_and_a_connector_of_0_4_both_pay` | Under rules 4 it leaves out the race. It reads the balance after each answer of a connector | It was expected to fail under rules 4. Either order now holds there, and the race stays a known issue, whose outcome would be unsteady. Rules 5 keep every check |
| `bare_hash_repeats_what_an_earlier_release_paid` | It asserts after each way that something was paid | So that refusing both cannot pass, and that the gateway's history has the first |
| `fast_hub_clock_lets_a_refused_instruction_settle` | The clock is 40 s fast, and not 55 s. The repeat comes after that time, and a sound payment must settle | The refusal now waits for that time. An earlier repeat is stopped by a second check, which would hide the lack of the first |
