# Tests that changed when logbooks began to fill lost refusals

**Status:** checked by a second reading.

**Summary:** Two tests demanded that nothing be sent for a refused name after a recovery. They now demand exactly one transfer of zero.

[That transfer](../../bugs/clients/lost-refusals-stay-gaps.md) fills the name's number. Both tests still demand the first refusal as the answer, and still fail if the name is paid.

| Test | Change |
|---|---|
| `test_a_refused_name_stays_refused_after_a_recovery_has_lost_that` | The log holds one transfer of zero under number 1, and a second call gets the refusal too |
| `test_a_name_that_one_batch_had_refused_is_not_paid_for_the_next_after_a_recovery` | It checks every amount in the log, in place of the log's length |

## The second reading

Both are as strict. They still pin every amount in the log, so a payment or a second filler would fail them.
