# Tests that changed with signed batches

**Status:** checked, in [the review of signing](../review-of-signing.md).

**Summary:** One expected failure became two passing tests, and the tests that use bearer keys now say so.

| Test | Change | Why it is as strict |
|---|---|---|
| `a_replica_cannot_make_a_members_request` in `crates/ledger/tests/ledger/privacy.rs` | It expected to fail. It has moved to `signatures.rs`, has a ledger that requires signatures, and must pass. | It sends the same unsigned batch and nine other forgeries. A second test of that name runs three stolen replicas as real processes. |
| The clusters of `kestrel-lab`, `check/cases` and `check/outsider` | They give `init` the flag `--bearer-only`. | That makes the ledger which plain `init` made before. |
| The simulator's clients | One call in 61 is signed, forged or expired, which redraws every seed. | No limit or timing has changed. A denied request stays open, and must still settle. |
| The model's traffic | One block in 25 ends with a run of signed batches, and moves the date on by a second. | The other batches are drawn as before. |

## Verdict

All four changes are as strict, and the table matches the diff. The simulator's oracle now accepts a denial, but `signed::check` demands exactly the denial that each batch has earned.

The second row has a cost that it does not name. Those checks used to run on what plain `init` makes, and no longer do. The simulator's ledger does not require signatures either, and has no approvers.
So at these commits, neither the outside check nor the simulator runs the default policy, or an order, under faults.
