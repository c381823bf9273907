# Tests that changed with the keyed sums

**Status:** checked, in [the review of seals](../review-of-seals.md).

**Summary:** The tests of the two trees went with the trees, and those of balance proofs now ask a block for each proof.

| Test | Change | Why it is as strict |
|---|---|---|
| `storage/tree/tests.rs`; `an_owner_with_more_accounts_than_a_path_can_count_gets_a_second_group` | Deleted. | There is no tree and no group. The model recomputes every sum and seal from scratch. |
| `groups.rs`, now `balances.rs`; `a_balance_is_proven_from_beneath_speculation`; the proofs in `streaming.rs` and `checkpoints.rs` | Their blocks hold queries. | The same accounts are compared with the model and verified. The timed test now includes the block's execution. |
| `a_request_that_its_payee_does_not_see_leaves_the_hash_of_the_account_alone` | Every hash now changes in every block. It demands that a probe changes the same hashes as an unrelated request. | The promise was that a probe reveals nothing. |
| `one_proof_does_not_let_a_neighbour_watch_for_its_owners_next_payment` | Its guesses follow the new tree, with the victim's leaf beside the spy's. | It still proves that the true blind would fit. |
| `a_payee_finds_no_trace_of_a_refusal` | It compares the proof's account and path, and not its blind. | A blind is new in each proof, whatever happened. |
| `a_new_cluster_starts_from_the_final_state_alone` | It executes one block at two heights. It compares the digest of the tables and the globals, and not `state`. | Only the blinds of the block's proofs, and the height of a seal that it begins, are left out. |
| The scenarios that use `large()` in `members.rs` | `Costs::LEDGER` fell from 2.2 ms to 0.5 ms for a block of 1,000. No limit changed. | **They are easier to pass,** since the machine is faster. The overload seeds and the scenarios on slow machines keep `Costs::MEASURED`, which is unchanged. |
| The simulator's seeds | Their ledgers seal every 500 ms, and the meter's prior is higher. That redraws them. | No limit, fault or workload changed. |
| The model's traffic | Half of the blocks end with queries. | The requests are drawn as before. |

## The reviewer's verdict

The deletions, the tests of privacy, `balances.rs`, `proofs.rs` and the test of a new cluster are as strict. Two changes are weaker than the table says.

- **`streaming.rs` and `checkpoints.rs`** compared a fresh proof of account 1 at every step. About one block in eighteen now asks for it, so most steps compare an old proof, or none.
  The promise still holds: both tests compare headers, and a header commits to every proof of its block.
- **`Costs::LEDGER`** also became linear in a block's size, and the hashing is shared from 6,000 transfers instead of 1,500. So a block of 100 became about ten times as cheap, and not four.
  Those scenarios now test a faster machine. The reviewer did not measure whether the real one is that fast.

The reviewer did not check the row on the simulator's seeds.
