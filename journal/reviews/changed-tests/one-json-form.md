# Tests that changed with the command line's JSON

**Status:** checked by a second reader, from the diffs.

**Summary:** Tests that read `--json` follow its new names and its numbers in strings. The migration test translates the answers that release 0.1.0 recorded.

No limit, timing, workload or seed changed.

| Test | Change | Why |
|---|---|---|
| Many in `crates/cli/tests`, two of `check/cases`, and the storm's typed commands | They read `verdict` for `outcome`, look under `account` or `member`, and parse numbers from strings. | [An answer has one JSON form](../../decisions/packages.md#one-json-form). They demand the same values. |
| `check_answers` of the migration tests | It moves the old answer's fields as the changelog says, and takes a number to equal the string of its digits. It no longer compares a refusal's `detail`. | The fixtures hold the old form. `detail` was the command line's wording of `refusal`, which is still compared. |

## A second reader's verdict

Both are as strict about the ledger. No test still reads `outcome` where it has gone, which would have compared nothing with nothing. An unused number is now shown by an absent field, and a new row shows that the field is there for a used one.

These tests no longer show that a script for 0.1.0 can read `--json`. It cannot, and the changelog gives the steps.

## Later changes to `floor.rs`, `certificates.rs` and `signing.rs`

Somebody who did not write these has read their diffs. All are as strict.

- The floor and the balance must have the same values, now as strings. A missing field fails.
- A repeated order compares `verdict` where it compared `outcome`.
- Each issue now has a reference, and no two in one test share it unless the test is about that. The final balances are the same. An issue without one must fail.
- The recovery runs the command that `recover` advises, and checks that advice. That command names the operator's key, and still no replica's.
- The warning about an observer has a line break where it had a space.
