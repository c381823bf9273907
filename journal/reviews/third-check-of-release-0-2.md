# The third check of release 0.2

**Status:** done. The last run broke P50, and that bug has [since been fixed](../decisions/returns.md#a-search-that-goes-out-of-date).

**Summary:** The outside check now runs the default policy under faults. [The list](../../check/promise-list.md) gains 43 promises, on returns, business days, files, changes of the voters, leaders and time.

## The runs

Each had seven replicas as processes, and shared four cores of a busy machine with its clients. So the rates are low, and nothing was timed. All but the storm had `--seconds 0`, which strikes with each kind of fault once.

| Commit | Seed | Options | Rate | Verdict |
|---|---|---|---|---|
| bae28eab | 7101 | `--signed --rotations` | 1,000 | held |
| bae28eab | 1 | `--signed`, as in CI | 2,000 | held |
| bae28eab | 7102 | `--signed --link-mbit 15` | 2,000 | held |
| bae28eab | 7103 | `--signed --observers` | 1,000 | held |
| bae28eab | 7104 | `--rotations --link-mbit 30` | 2,000 | held |
| bae28eab | 7105 | `--storm --seconds 60` | 500 | held |
| a1ad78f1 | 7106 | `--signed --rotations --link-mbit 30` | 1,000 | **broke P50** |

Seed 7107 held, but is not counted, since its binary was built across a merge.

[The aimed day](../../check/cases/clearing_day_outlasts_three_lost_sites.py) held on both commits. A run of it by hand also tried a wrong total, a changed amount, a camt.053, reads below the floor, and a restart of the last four voters.

## What it found

- **A return was refused on a search that had gone out of date.** A payee sent it while its acceptance of the offer was still unanswered. It was over bound at 2078:332, so its gateway searched again, found nothing, and ordered it once more.
  The acceptance settled at 2118:6, and the return was refused as `unknown_payment` at 2211:75. The model paid it, and disagreed with the ledger from there on. With that one refusal granted, the whole record passes.
  A fix would have the gateway say through which height it searched, and the ledger call the return over bound if the payment may be newer. The judge was left as it is.
- **The documents were not enough to fund by an order.** They said that an order with a payment id needs no `created_s`. It also needs a number other than zero, and is `mistimed` for ever without one. That was the only point at which the
  signer's author read the implementation. The documents now say so.
- **A promise had been weakened with no line in the changelog.** Four clocks that step ahead and are corrected can now stall the ledger. That is the exception E28 to P36, and the changelog now has it.
- `SubmitTransfer` gives `mistimed` as `invalid`, so a caller can tell it from malformed input only by the sentence. It breaks no promise, and was left.
- The first two attempts at seed 7103 failed in the check itself, which did not add its observers by orders as documented. Neither was judged.

## What changed in the check

- CI's `outside-faults` now has `--signed`, with the same seed, rate and faults. The other outside steps keep bearer keys.
- Five of the seven rotations are now sent with the close of a day, in CI's `outside-rotations` too.
- A retry's answer is compared without its `created_s`, and that of a funding by its id. Runs with bearer keys have neither.

## What was not run

No run came near a million requests a second. None had a recovery, a floor under faults, a migration, a stolen replica, a slow leader, a resized cluster or an XML file. A storm still takes only bearer keys, and the Python client did not sign under faults.
