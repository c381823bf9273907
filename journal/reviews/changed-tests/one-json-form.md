# Tests that changed with the command line's JSON

**Status:** current.

**Summary:** Tests that read `--json` follow its new names and its numbers in strings. The migration test translates the answers that release 0.1.0 recorded.

No second reader has checked these yet. No limit, timing, workload or seed changed.

| Test | Change | Why |
|---|---|---|
| Many in `crates/cli/tests`, two of `check/cases`, and the storm's typed commands | They read `verdict` for `outcome`, look under `account` or `member`, and parse numbers from strings. | [An answer has one JSON form](../../decisions/packages.md#one-json-form). They demand the same values. |
| `check_answers` of the migration tests | It moves the old answer's fields as the changelog says, and takes a number to equal the string of its digits. It no longer compares a refusal's `detail`. | The fixtures hold the old form. `detail` was the command line's wording of `refusal`, which is still compared. |
