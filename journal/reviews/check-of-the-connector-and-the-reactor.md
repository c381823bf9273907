# The check of the connector, the reactor and the other late changes of 0.4.0

**Summary:** Aimed cases found three bugs that paid twice, and one wrong status. All are fixed. No record of clients under faults showed a lost payment, a second one or a wrong answer.

The check was independent of the code. It read each change as it arrived, and aimed cases at it on real processes.

## Findings

| What happened | Case |
|---|---|
| The connector paid a redated copy of a message that `file send` of 0.3.0 had paid, although `file send` refused it. | `connector_pays_again_what_an_earlier_release_paid.py` |
| The connector made one return three times, under three spellings of its UUID. | `connector_returns_twice_under_one_uuid.py` |
| With a block lost, `file send` passed over the later ones, and paid a row of 0.3.0 again. | `lost_block_hides_a_later_unclaimed_payment.py` |
| The connector answered 422, which asks for a correction, to a message that was past retention. | `connector_outlasts_a_recovery_and_retention.py` |

## What is left

- Read, and not reproduced: a repeat at a second connector may say `offered` of an offer that has ended.
- The connector's records of spans that it has found clear have no case.

## Where nothing was found

| Part | How it was checked |
|---|---|
| The index of ids: lost unsynced writes, a crash in a merge, wrapping heights, a rollback to 0.3.0 and back | Read, and the storms below |
| The reactor: reused slots, gaps in feeds, revocation and budgets | Read, and the records below. Six readers that paused and reconnected each got 180,000 offers once |
| The executor: signatures, hashing, decoding, pinned states and the deeper pipeline | Read. It agreed with that of 0.3.0 in the upgrade |
| The connector, killed again and again, and across a recovery | `connector_pays_once_while_everything_is_killed.py`, `connector_outlasts_a_recovery_and_retention.py` |
| Receipts as the evidence for a return | Read, and `presented_receipt_returns_no_more_than_was_paid.py` |
| Volumes, and the parallel start | Read, and the storms with small bounds |
| Notices and the export | Read, and now part of `check/run` |
| An observer's reads from the archive, keys in a token, recalls in ISO 20022, hung replicas, and the hiding of silent members | Only read |

The verdicts on changed tests are on [their pages](changed-tests/README.md). Only that on [proofs from observers](changed-tests/proofs-from-observers.md) is a little weaker than before.

## The record under faults

`check/run` now also sends details, notices and offers in storms, follows an export, fills the table of ids, and upgrades from an earlier release. Its storms lose unsynced writes.
The runs marked *switch* used a recorder outside the repository, which has a packet switch and changes the voters, but syncs nothing and sends no details.

| Build | Run | Calls | Verdict |
|---|---|---|---|
| `d2957aed` | A storm with a full table and retention | 33,688 | holds, after a correction of the judge |
| The same | With signatures | 113,161 | holds |
| The same | A storm through the upgrade | 120,070 | The judge objected to three documented answers of 0.3.0. It was corrected, and this record was not judged again |
| The same | A storm | 40,877 | holds |
| The reactor, before its merge | *Switch* | 23,077 | holds |
| The same | A storm through the upgrade, with a full table and retention | 124,119 | holds |
| Notices, before their merge | With signatures and observers, and a storm | 158,478 | hold, after two corrections of the judge |
| With the reactor, notices and the connector | A storm | 97,210 | holds |
| With the export too | With signatures and observers, and 175,369 exported rows | 121,372 | holds |
| The same | A storm with retention and a recovery | | **no verdict:** the judge lacked a header, as is [known](../../docs/known-issues.md) |
| The same | *Switch*: the upgrade, its rollback and the activation, with signatures | 70,685 | holds |
| With the executor, old payments and a draft of the volumes | A storm with two recoveries | 271,745 | holds |
| The same | A storm through the upgrade, its rollback and the activation | 294,662 | holds |
| The same, with small bounds | A storm with a full table and retention | 173,937 | holds |
| `ac32429b`, with small bounds and volumes of four files | A storm with a full table and retention | 246,333 | holds |
| `b65b9ee5` | A storm through the upgrade, its rollback and the activation, with a full table and retention | 236,193 | holds |
| The same | With signatures and observers | 188,963 | holds |
| The same | *Switch*: the upgrade, with signatures | 30,559 | no wrong answer, but **the judge reported a stall of 16.8 s** |
| The same | That run again, alone | 54,004 | holds. The longest stall was 0.5 s |

In that stall the recorder noted the end of no call at all, not even by its deadline, while the replicas made about 400 blocks and changed their roster. So it was the recorder that stood still, on cores that it shared with the other two runs.
