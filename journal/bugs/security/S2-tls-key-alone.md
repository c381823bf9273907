# S2: A replica's TLS key alone moved money and read payments

**Status:** fixed.

## How it showed

An attacker had a replica's `tls.key` and `tls.pem`, which had been renewed away, and the address of a replica that was down. It forwarded a parcel that
issued money. It answered QUIC and read the blocks. And it was shown the operator's key by `kestrel`.

## Cause

A certificate was the only proof of who a replica is, on all three routes, and nothing revokes one.

## Fix

A replica signs a secret that is exported from the TLS session, with the key that signs its votes ([`session.rs`](../../../crates/types/src/session.rs)).

- On a link, both ends send that proof after the greeting.
- In QUIC, both send it on a stream, and no datagram is sent or taken until the other's has been checked.
- The Rust client, and so `kestrel`, asks for it by the ALPN name `kestrel-h2`, and checks it against the profile's `public_key` before HTTP/2 begins.

Python's gRPC, `curl` and most other libraries can check only a certificate. So a replica now has two. `tls.pem` has just the name that peers and the Rust client expect, who both demand
the proof. The second has the names that the others expect: `replica-N.kestrel` and the hosts. It lies in `tls.key` with its own key, encrypted for the replica's signing key
([`sealed.rs`](../../../crates/net/src/tls/sealed.rs)). That needs only the public key in the profile, so `kestrel certificate renew` still needs no replica's secret. No other client had to change.

| Option that lost | |
|---|---|
| A first call in which the replica signs its certificate, which the client then pins | Each library must do it, and `curl` needs new pins after each renewal. A thief of the current `tls.key` can relay the call. |
| A certificate that the signing key issues | That key would then be enough by itself, and it cannot be replaced. |
| A list of revoked certificates | Members would need it after each renewal, and it does nothing about a theft that nobody has noticed. |

## Test

In `crates/server/src/peers/tests.rs`: `a_certificate_without_the_signing_key_opens_no_link_in_either_direction`,
`a_certificate_without_the_signing_key_opens_no_path_at_either_end` and `a_proof_is_of_no_use_in_another_session`. In `crates/cli/tests/client/impostor.rs`:
`a_client_says_nothing_to_one_who_has_only_a_replicas_certificate`. The audit's case for the links speaks wire version 1, and is now refused for that alone.

For the Python client, the minimal client and `curl`: `clients/python/tests/test_impostor.py`, and `check/cases/tls_key_alone_collects_a_python_clients_key.py`.
For a seal that does not open: `sealed_credentials_open_only_with_the_replicas_signing_key`.

## Cost

The wire version is 2, and version 1 is no longer spoken, since it would let the attacker choose it. Each connection of the Rust client takes one more round
trip, and costs the replica one signature. That client cannot reach a replica of an earlier build, nor one behind a proxy that ends TLS.

`tls.key` has one more line. A proxy can no longer serve members with a replica's two files, nor can an earlier build serve any client but this Rust one with them. The signing key also takes part in one key exchange at each start.

## What remains

A certificate that an earlier build issued has all the names, and its key is in the clear. It stays valid until the authority is replaced, so a cluster that was made by such a build must do that
once. A start [refuses such a file](U5-unsealed-tls-key.md), and says so.
