# S6: Three exposures that the documents admitted

## How it showed

The audit found three promises that had been weakened to fit the code. On a quiet ledger, a member who asks for proofs of its own balances saw who paid whom, 20 times of 20.
A flood of handshakes kept new connections out. And whoever holds a replica's whole directory can make any member's request.

## Cause

- A balance proof holds the hashes of neighbouring accounts. When only one payment falls between two proofs, the two hashes that change give its accounts away.
- Until a handshake was done, only its address told a member from a stranger. A member at an address that the replica had not seen waited in the strangers' queue, and
  after a restart that is every member.
- A gateway checks a member's key, and the ledger believes the gateway. Requests carry no signature.

## Fix

### Floods

The Rust client, and so the command line, lists a token among the ALPN names of its ClientHello: a hash of its key's hash, the cluster and the replica. The replica keeps the tokens of
all keys in force. It looks for one in the first bytes of a connection from an unknown address, which costs one system call and a lookup, and moves that connection to a queue of its own.
Each member has a share of that queue, and nobody is evicted from it. [Peers do the same](bug-S8-stranger-keeps-replicas-apart.md).

A token can be replayed by whoever reads the network. That only fills its member's share of the new queue, after which the member waits where it waited before.

## Test

`a_client_at_a_new_address_is_answered_in_a_flood_from_many` in `crates/cli/tests/client/flood.rs` floods a real replica from 2,000 addresses.
`a_member_with_a_token_keeps_its_place_at_a_new_address_in_a_flood_of_handshakes` in `crates/server/src/listener.rs` adds forged and replayed tokens.

## Cost

Whoever reads the network can tell which connections to a replica use the same key. Each public port may hold 1,024 more sockets, which members' connections can no longer use.
While blocks become final, a replica reads the table of keys once a second.

## Still open

**A member whose library sends no token,** such as the Python client or `curl`, is still evicted by a flood from many addresses while its own is unknown. gRPC's Python library and `curl` have no setting
for further ALPN names. Such a caller's address and bytes could as well be a stranger's, so no rule at the replica can prefer it, and a queue that is bounded must drop someone.
`a_member_at_a_new_address_keeps_its_place_in_a_flood_of_handshakes` is expected to fail. In it the member and the 399 strangers do exactly the same.

**Requests are not signed,** which would be a new feature. `a_replica_cannot_make_a_members_request` in `crates/ledger/tests/ledger/privacy.rs` is expected to fail. It shows only that the
ledger settles a batch that holds no secret of its member's, and does not run an impostor.

**Balance proofs.** `on_a_quiet_ledger_a_neighbour_cannot_see_which_two_accounts_a_payment_was_between` is expected to fail.
