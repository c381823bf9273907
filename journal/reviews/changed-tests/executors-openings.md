# The rival executors' test of openings

**Status:** open. Somebody who did not write this change has yet to check it.

**Summary:** `experiments/executors/tests/against_model.rs` sorted the ledger's openings and not the model's, so it failed. It now sorts neither.

That is stricter, since it also demands the order to which a header commits.
