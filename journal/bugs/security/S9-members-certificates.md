# S9: a key paid without a valid certificate, although one was required

**Status:** fixed.

## How it showed

After the runbook for replacing a machine, a copied key alone paid at the new replica, and `status` said healthy. Apart from that, a certificate
that had ended went on opening connections for as long as a replica ran.

## Cause

The requirement was each replica's own, and the new machine got the copy of its settings from before it was turned on. The client port resumed
TLS sessions, which checks no certificate, and gave each resumed session new tickets.

## Fix

A replica reports its setting to its peers, and requires certificates as long as its own or any peer's does. A report is the first thing that a
peer sends on a new link. Connections that showed no certificate are closed when the requirement arrives. `status` names a replica that lacks
the setting, and the runbook has it set in the copies too.

While certificates are required, the port gives out no session tickets. A connection is closed when its certificate ends.

## Test

`a_machine_with_old_settings_requires_certificates_because_its_peers_do` and `a_connection_does_not_outlast_its_certificate` in
`crates/cli/tests/operating/certificates.rs`. `a_member_shows_its_certificate_at_every_handshake` in `crates/server/src/tls/tests.rs`.

## Cost

Every connection with a certificate takes a full handshake. Turning the requirement on closes members' connections at all replicas at once, and it
can no longer be tried on one replica alone. Reports have a new field.
