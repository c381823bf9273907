# The rival executors' test of openings

**Status:** checked by a second reader, from the diff.

**Summary:** `experiments/executors/tests/against_model.rs` sorted the ledger's openings and not the model's, so it failed. It now sorts neither.

That is stricter, since it also demands the order to which a header commits.
