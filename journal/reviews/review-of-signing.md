# A review of signatures, roles and orders

**Summary:** A refused order could still give a newcomer another member's money, and one stolen key could bar the order that revokes it. Both are fixed. No way to forge or repeat a signed request was found.

It attacked [signed batches](../decisions/signed-batches.md). Each finding was reproduced on real processes before its fix. The tests are in `crates/cli/tests/operating/signing.rs`.

## What broke

| Finding | Fix | Test |
|---|---|---|
| **An order to admit a member under an id that was taken gave the newcomer a key of the old member.** Its first command was refused, and its second settled. The operator saw only `member_exists`, and the newcomer then spent 9,000 of the other's money. | Execution refuses each command after one that did not settle, with `order_stopped`. A check in the command line would not do: the id can be taken while the order waits, and a daily key can use up the first command's number. | `an_order_that_admits_a_newcomer_gives_it_no_key_of_another_member` |
| **A stolen full key could retire every client number that `--propose` draws,** for good, and so bar the order that revokes it. Only the command line refused that span. | Retiring a span of those numbers needs approvals. | `a_full_key_can_withdraw_one_order_and_cannot_bar_them_all` |
| **An approved order could not be withdrawn** as the manual said, since the command line refused to retire its number. | It retires a single number. | the same |
| A daily key or an approver could not revoke itself, although the manual and the rules allow it. | The command line sends that. | `an_operators_key_revokes_itself_without_an_order_unless_it_is_needed` |
| Once a member had been given key 1000, as the manual advises, its key 1 could add no other. The command chose id 1001. | It counts on in the thousand of the key that signs. | `a_member_rotates_its_first_key_after_it_was_given_one_of_another_thousand` |

## What is left

- An order has no payment id, so one funding that is proposed and approved twice is issued twice. The manual now says so.
- An operator's signing key that has seen an order can use its number first, and so spoil it. `SECURITY.md` now says so.
- Each command of a daily key takes a new client number, and so one more range. The operator has no limit on those.
- A registration does not prove that anybody holds its key. If the threshold needs approvers whose keys do not exist, no order or restore can pass. This was read, and not run.
- An accept names the payer and the id, and no amount. Within its five minutes a replica could repeat it, if the ledger had forgotten that id and the payer offered under it again. The payee would only be paid. This was read, and not run.

## What held

By reading:

- Each field of each operation is in the signed bytes, under a tag of its own and with its length. Columns become requests before they are verified.
- The unsigned parts of the annex can only make a request wait or go unrecorded. A signed payment with an id must be dated, so a gateway's `absent_through` cannot have it paid twice.
- Signatures and approvals bind the cluster and the timeline. A query changes no row. Only the process that refounds a ledger skips the check, for one block.
- The check of one signature and of a sum both multiply by the cofactor, and the weights depend on every equation.

On three real replicas, from a plain `kestrel init`: a transfer, a withdrawal, rotation, orders, a backup with the auditor's key, an audit, the archive, and a restore from it with its two orders.
An old order was refused in the new cluster. A ledger that 0.1.0 wrote moves to signatures and orders, which `a_migrated_ledger_moves_to_signatures_and_orders` now shows.
