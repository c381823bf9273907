# S2: A replica's TLS key alone moved money and read payments

## How it showed

An attacker had a replica's `tls.key` and `tls.pem`, which had been renewed away, and the address of a replica that was down. It forwarded a parcel that
issued money. It answered QUIC and read the blocks. And it was shown the operator's key by `kestrel`.

## Cause

A certificate was the only proof of who a replica is, on all three routes, and nothing revokes one.

## Fix

A replica signs a secret that is exported from the TLS session, with the key that signs its votes ([`session.rs`](../crates/types/src/session.rs)).

- On a link, both ends send that proof after the greeting.
- In QUIC, both send it on a stream, and no datagram is sent or taken until the other's has been checked.
- The Rust client, and so `kestrel`, asks for it by the ALPN name `kestrel-h2`, and checks it against the profile's `public_key` before HTTP/2 begins.

## Test

In `crates/server/src/peers/tests.rs`: `a_certificate_without_the_signing_key_opens_no_link_in_either_direction`,
`a_certificate_without_the_signing_key_opens_no_path_at_either_end` and `a_proof_is_of_no_use_in_another_session`. In `crates/cli/tests/client/impostor.rs`:
`a_client_says_nothing_to_one_who_has_only_a_replicas_certificate`. The audit's case for the links speaks wire version 1, and is now refused for that alone.

## Cost

The wire version is 2, and version 1 is no longer spoken, since it would let the attacker choose it. Each connection of the Rust client takes one more round
trip, and costs the replica one signature. That client cannot reach a replica of an earlier build, nor one behind a proxy that ends TLS.

## Still open

The Python client, `curl` and other libraries check only the certificate. Python's gRPC gives no access to the TLS session, or even to the server's certificate,
so it cannot check a proof. Against them only replacing the authority helps.
