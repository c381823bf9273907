# S6: Three exposures that the documents admitted

**Status:** partly fixed. Requests are now [signed](../../decisions/signed-batches.md). That a member without a token cannot connect in a flood is a stated limit.

## How it showed

The audit found three promises that had been weakened to fit the code. On a quiet ledger, a member who asks for proofs of its own balances saw who paid whom, 20 times of 20.
A flood of handshakes kept new connections out. And whoever holds a replica's whole directory can make any member's request.

## Cause

- A balance proof held the hashes of neighbouring accounts. When only one payment fell between two proofs, the two hashes that changed gave its accounts away.
- Until a handshake was done, only its address told a member from a stranger. A member at an address that the replica had not seen waited in the strangers' queue, and
  after a restart that is every member.
- A gateway checks a member's key, and the ledger believes the gateway. Requests carry no signature.

## Fix

### Proofs

Proofs go through a second tree ([since replaced](../../decisions/keyed-sums.md)), in which each member's accounts form a subtree of their own. The lower part of a path thus shows only its owner's accounts.
Each subtree's root is hashed together with `rest`, which covers the whole state, before it joins the others. So all of the upper part changes whenever anything does, whoever paid whom.
That takes a hash for each member in each block, where [fresh blinds for all accounts](../../decisions/hard-bounds.md#balance-proofs) would take millions. Verifiers need no change.

A review found two faults in this. Each proof rebuilt the top of the tree while blocks waited, so members could slow everyone's transfers twentyfold (K4); the top is now kept from when its block was hashed.
And one proof that a member handed over let a neighbour test for its group's root ever after (K3); each mask now has a secret salt too, which is new for each state. The tests are
`a_proof_takes_about_as_long_among_ten_thousand_members_as_among_ten` and `one_proof_does_not_let_a_neighbour_watch_for_its_owners_next_payment`.

The first tree stays, because snapshots are checked against it chunk by chunk. No proof shows it.

### Floods

The Rust client, and so the command line, lists a token among the ALPN names of its ClientHello: a hash of its key's hash, the cluster and the replica. The replica keeps the tokens of
all keys in force. It looks for one in the first bytes of a connection from an unknown address, which costs one system call and a lookup, and moves that connection to a queue of its own.
Each member has a share of that queue, and nobody is evicted from it. [Peers do the same](S8-stranger-keeps-replicas-apart.md).

gRPC's Python library and `curl` have no setting for further ALPN names, but they can set the server name. So the Python client asks for `kestrel-token-HEX.replica-N.kestrel`, and a replica finds
the token there too. The certificate that members are shown has the name `*.replica-N.kestrel`, so it is verified as before. `curl` does the same with `--connect-to` and the name that `Profile.server_name` gives.

A token can be replayed by whoever reads the network. That only fills its member's share of the new queue, after which the member waits where it waited before.

## Test

`on_a_quiet_ledger_a_neighbour_cannot_see_which_two_accounts_a_payment_was_between` in `crates/ledger/tests/ledger/privacy.rs`. The ledger's model computes the new digest by itself.

`a_client_at_a_new_address_is_answered_in_a_flood_from_many` in `crates/cli/tests/client/flood.rs` floods a real replica from 2,000 addresses.
`a_member_with_a_token_keeps_its_place_at_a_new_address_in_a_flood_of_handshakes` in `crates/server/src/listener.rs` adds forged and replayed tokens.
`clients/python/tests/test_flood.py` floods a real replica around the first message of the Python client, and of `curl`.

## Cost

**The second tree about doubles the time that executing a transfer takes,** and it is hashed on one thread. These are nanoseconds a transfer from `kestrel-lab exec --workload uniform`, with 3 million accounts.
The machine was busy, and the earlier build had link-time optimisation and the later had not, so they are rough.

| Block, threads | Before | After |
|---|---|---|
| 120, 1 | 1,593 and 1,776 | 3,338 and 5,084 |
| 5,000, 1 | 1,098 and 1,222 | 2,076 and 2,105 |
| 50,000, 8 | 628 | 1,221 |

At 60,000 transfers a second that is a tenth to a fifth of a core more. The highest throughput is lower: [a million a second is no longer carried](../../measurements/past-runs.md#what-the-audits-fixes-cost). A first form, which updated each group's tree by itself, took 13,500 at blocks of 120.
Every block also takes a hash for each member that has an account, and an account takes about 184 bytes of memory where it took 122. The state's digest has changed, and with it the format of
snapshots, so `start`, `salvage`, `audit` and `restore` refuse an older snapshot or genesis by name. Nothing carries an existing ledger across this change. An empty block takes about half a millisecond with 10,000 members.

With that cost, a member's dear reads and the honest load together took 0.20 to 0.25 cores of the execution thread, and `a_members_reads_take_little_of_the_execution_thread` allows 0.2. So a member's
reads now get a twentieth of that thread, where they got a tenth.

Whoever reads the network can tell which connections to a replica use the same key. Each public port may hold 1,024 more sockets, which members' connections can no longer use.
While blocks become final, a replica reads the table of keys once a second.

The Python client cannot reach a replica whose certificate lacks the wildcard. So a start refuses such a `tls.key` by name, and a cluster that an earlier build made must first run `kestrel certificate renew`
(`a_sealed_certificate_without_the_names_for_tokens_is_refused_by_name`). A proxy that ends TLS needs the wildcard too.

## Still open

**A member that sends no token,** such as the minimal client, or `curl` with a plain host name, is still evicted by a flood from many addresses while its own is unknown.
Such a caller's address and bytes could as well be a stranger's, so no rule at the replica can prefer it, and a queue that is bounded must drop someone.
`a_member_at_a_new_address_keeps_its_place_in_a_flood_of_handshakes` is expected to fail. In it the member and the 399 strangers do exactly the same.

**A ledger of bearer keys** still believes its gateways. Where signatures are required, `a_replica_cannot_make_a_members_request` passes, both in the ledger's tests and on real processes.
