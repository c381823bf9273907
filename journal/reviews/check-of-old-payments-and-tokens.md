# The check of old payments, keys in tokens and the last fixes of 0.4.0

**Summary:** Aimed cases found that a damaged outline was never made again, and reproduced the connector's second payment of a prompt copy. Both are fixed.

The check was independent of the code. It ran what [the check before it](check-of-the-connector-and-the-reactor.md) had only read. All of it ran on eight cores of a machine that was heavily overloaded.

## Findings

| What happened | Case |
|---|---|
| The connector paid a copy of what the command of 0.3.0 had just paid. That was known, and had no test. It happened at the first try in each of 20 runs. | `connector_pays_a_copy_of_what_was_just_paid.py` |
| An observer never made its outline again after three of twelve kinds of damage, and told its operator to run another release. | `damaged_outline_is_never_made_again.py` |
| A draft of the fix for overloads added the leader's word on its queue to a duration, so a huge value would have stopped every follower. | Read, and fixed before it was merged |
| The manual said that a process never tries a refused PIN again. It remembers only the last one. | The sentence was reported |
| The manual said to fetch a new receipt from a restored cluster. That has none for a payment below the floor, unless it was restored with `--from-height`. | The sentence was reported |

## What is left

- A repeat at the connector looks for old payments only up to its first claim. So it can miss one that was made in the 250 ms before the repeat, if the first attempt died between its claims and its payment. This was read, and not run.
- If a token is away for over 45 s and the deadline is longer still, the payment ends as unknown with the advice to check the clock. It was dated before the wait. Nothing is paid, and a repeat is safe.
- While the leader's queue is over 100 ms, no gateway with a lagging executor tells its members to leave. One member's flood is enough for that. This was read, and not run.

## Where nothing was found

| Part | How it was checked |
|---|---|
| An observer's reads from the archive | Random lookups, receipts, statements and days were asked of a voter, as parties, strangers and the operator. They were asked again of an observer while the floor rose in 13 steps and the observer was killed and its outline damaged. Six runs compared 8,920 answers, of which 1,023 were rightly too old for a trimmed outline. They covered an outline that is ahead of the floor, one that is trimmed by age, and one with volumes and files of ids. `observer_answers_old_payments_as_the_voters_did.py` keeps a small form of this |
| Returns by a presented receipt | For each of 212 old payments, six returns raced at three voters, one of which restarted now and then. They stopped exactly at the payment, and no stranger's receipt was taken. The sum also held across a recovery and a restore |
| Blocks that a recovery gave up | An observer's outline held them. It never showed them afterwards, and no voter took their receipts |
| The export | From the archive, cut off and resumed 40 times in each of four runs, it gave the rows that the voters had given. CSV had the same cells |
| Keys in SoftHSM | A wrapper counted wrong PINs as a real token does, and made the token vanish, lose sessions, hang and sign wrongly. Under 51 such faults, with kills of replicas among them, a connector's 2,418 payments were each made once. A hundred requests tried a wrong PIN once, and nothing used the last try. No PIN was in 2.7 MB of trace logs. Keys of Ed448 and X25519 are refused, and a label that an RSA or P-256 key has gets a new key beside it |
| The connector's fix | Two connectors and three voters were killed 46 times. All 50 prompt copies were refused, and 23,042 new rows were each paid once |
| The last change to flow control, the schedule of snapshots, and the log's zeros and early sync | Read |
| Approvers' keys in a token | Read. They sign through the code that the command line uses |

A second fix lets the original of a refused copy keep its outcome. It was read, and held for 83 copies under 51 kills.

The first runs of the comparison objected to searches whose `since` was a time after the payment. A voter ignores such a time within its retained history, and an observer applies it below the floor. Both are allowed, so the comparison was corrected.
