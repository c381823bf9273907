# S6: Three exposures that the documents admitted

## How it showed

The audit found three promises that had been weakened to fit the code. On a quiet ledger, a member who asks for proofs of its own balances saw who paid whom, 20 times of 20.
A flood of handshakes keeps new connections out. And whoever holds a replica's whole directory can make any member's request.

## Cause

- A balance proof holds the hashes of neighbouring accounts. When only one payment falls between two proofs, the two hashes that change give its accounts away.
- Until a handshake is done, only its address tells a member from a stranger. A member at an address that the replica has not seen waits in the strangers' queue.
- A gateway checks a member's key, and the ledger believes the gateway. Requests carry no signature.

## Fix

None has been tried yet for the first two. [An earlier page](hard-bounds.md#balance-proofs) has the options for proofs. The third needs signed requests, which would be a new feature.

## Test

These are expected to fail: `on_a_quiet_ledger_a_neighbour_cannot_see_which_two_accounts_a_payment_was_between` and `a_replica_cannot_make_a_members_request` in
`crates/ledger/tests/ledger/privacy.rs`, and `a_member_at_a_new_address_keeps_its_place_in_a_flood_of_handshakes` in `crates/server/src/listener.rs`. The second shows only that the
ledger settles a batch that holds no secret of its member's. It does not run an impostor.

## Cost

None.
