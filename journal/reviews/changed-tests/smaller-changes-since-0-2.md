# Smaller changes to tests since 0.2.0

**Status:** checked by a second reading.

**Summary:** A second reading compared every older test with 0.2.0, and every case with its finder's script. These changes had no page, and none is looser.

| Test | Change | Verdict |
|---|---|---|
| `logbook_with_many_gaps_misses_its_copy` | It makes its gaps with the logbook's private `_enter`, since an invalid payment no longer takes a number. | Logbooks of 0.2.0 have such gaps. It shows the bug on 0.2.0. |
| `client_uses_an_epoch_that_has_ended` | It has three voters in place of one. | Stricter. On 0.2.0 the first version caught only Python, and this one catches the command line too. The first also holds now. |
| `released_voters_certificate_cannot_be_renewed` | It also demands a refusal once the voter is dropped. | Stricter. It shows the bug on 0.2.0. |
| `ids_with_since_are_paid_past_retention` | It waits for its metric, and allows labels on it. | It demands the same value. |
| `restored_sender_is_told_settled_for_a_payment_never_made`, `rust_fails_sound_commands_beside_a_bad_one` | Their Rust programs are built as examples. | The programs are the same. |
| `the_exit_code_tells_of_the_request_even_if_no_output_can_be_written` | It asks for rules 4 in place of 3. | It needs rules that do not exist. |
| The unit test of a bearer key where signatures are required | It demands a limit on history, in place of a denial at the gateway. | It is newer than 0.2.0, and follows its fix: a gateway's policy may be stale. Its case is unchanged. |
| The reference model | Under rules 3 an order needs numbers, and only requests that are sure to be recorded may join two ranges. | Under rules 2 it is unchanged. |
| Unit tests of quotas, meters, crowded offers and gaps in time | They follow new signatures. | The values are the same. That of gaps also pins the span. |
| `docs/receipts.vectors.json` | It was made again under rules 3. | Its tests are unchanged. |
| CI's step for the cases | It runs one case on each core, in place of one on every two. | No case's limit has changed. |

The remaining differences from the finders' scripts are for the lints, and change no step.
