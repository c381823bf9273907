# Tests changed for resolving by block, and for K5

| Test | Change | Why |
|---|---|---|
| `payment` in `crates/store/tests/history/check.rs` | It asks the same through `Finder::look_up`. | `find_id` is [gone](../../decisions/resolving-by-block.md). |
| `check` in `crates/store/tests/history/ids.rs` | It first notes its gaps as lost. | Otherwise no `since` passes over a gap, and the test would no longer try the height just above one. |
| `repeat` in `crates/node/tests/workers/archive.rs` and `repeats.rs` | It sets the new field `known` to nothing. | |
| `two_hundred_seeds_reach_every_rare_path` | It does not demand the restored mark `PaymentIdInAGap`, and no longer demands that `OldRulesEnded` is missed. | That is its form from before the mark was deleted. `two_hundred_seeds_whose_payers_renew_their_since_pay_no_id_twice` demands the mark. |
| The planted bugs `lagging-gateway-refuses-return`, `unknown-offer-is-over-bound`, `forgotten-is-unknown`, `repeat-has-its-way`, `details-added-by-any-repeat` and `since-skips-a-block` | The same bugs, on the lines as they now read. | Those lines were rewritten. |
