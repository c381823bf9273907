# A review of the changes for crowds

**Summary:** A client whose nearest replicas were down could wait 12 s to redial the others, and an election left a long send interval behind. Both are fixed.

A reader who had not written [these changes](../decisions/crowds.md) read the client, admission, the submit path and the lab, from `14e4468f` on. Nothing was found that loses money or gives a wrong answer.
The first three findings were reproduced against scripted replicas and members.
After the fixes, 3,300 members sent signed offers through three real replicas, with a pause and a blackout: none of 47,766 answers was wrong or missing. That was one run on four starved cores, where a member went up to 10.4 s without a gateway.

## Findings

| | What happened | Now |
|---|---|---|
| 1 | One of a crowd redialled only its nearest two replicas promptly, even if they had been down for hours. Then an outage of 100 ms on its own network cost 3 to 12 s. | Fixed. It promptly redials all up to the spare that it last had. |
| 2 | In a long outage it dialled all far replicas at one moment, and then none for up to 12 s. | They take turns, at the same rate. The first redial still waits 3 to 12 s, so that remains the price of a short outage in which both replicas that it was using go down for good. |
| 3 | Above 10,000 messages a second, the oldest batch counted as a queue even when nothing was answered at all. A stall of 400 ms gave a backoff of 135 ms, which was 64 ms after 5 s and above 30 ms for 16 s. The test's members ignore the interval, so real ones would see somewhat less. | Fixed. It counts only while other members get replies. A real queue still takes up to 20 s to be forgotten, and so may the backlog after a long stall. |
| 4 | `unconnected_ms_max` counted only outages that had ended, so a member that never reconnected added nothing to it. | Fixed. One that had a payment due would have failed the run anyway. |
| 5 | The manual said that events wait 100 ms at most, and that Python takes every option. It did not say that one member's flood can lengthen its neighbours' interval. | Corrected. Option B in `ledger.proto` still omits the Rust client's slower redials in a crowd. |

## What held, by reading

- A batch is signed when it leaves, after any interval, and the signature lasts five minutes. An offer can lose 1.1 s of its life to the backoff.
- Only a stream that asks gets rarer keep-alives, and each longer pause is announced before it begins. The Rust client of `bf15cd4` caps the interval at 30 ms. Its Python client obeys all 500 ms, for retries and full messages too, which is slow but correct.
- A replica still pings every connection each 10 s, and a client its two replicas each 20 s. An idle client now learns of a reboot after 12 s, and not 2.
- No wake-up is lost around `Inbox::is_filling`: a message that fills before the lock is seen by `has_filled`, and one that fills after it nudges the driver.
- A feed's cursor moves only with a page that it returns, so a change of replica gives no gap and no repeat. `source` is a guess: a feed that was opened on the spare is left only after 3 s of silence, as before.

## The lab and the changed tests

The checks of answers are untouched. No test in this area was replaced or loosened: one expected value has only a new name, `ORDINARY_INTERVAL_MAX`.
Reads beyond 20,000 in flight are dropped and are not in the quantiles, but they fail the run.

Three changes make the load easier, so a gain over older figures is not the product's alone: readers are drawn evenly and not by Zipf's law, flooders have threads of their own, and offers share batches with acceptances.
