# S10: A restored cluster stopped requiring members' certificates

## How it showed

Seven real replicas required members' certificates. They were backed up and restored as the runbook said, and a key alone then paid. Nothing said that the requirement was gone.

## Cause

As in [S9](bug-S9-members-certificates.md), the requirement is a setting of each replica, and no part of the ledger. `kestrel restore` wrote new settings, and took the requirement only from its own flag, which the runbook did not name.

## Fix

The command reads the old replicas' settings, which lie beside the old profile in the directory that the operator keeps. If any of them requires certificates, so does the new cluster, and each member gets a new one.
Settings that cannot be read are passed over, since they must not stop a restore. The command always says whether certificates will be required, and names the flag if not.

With nothing but a backup and a profile, the command cannot know what the old settings were. The operator then gives the flag, as for a new cluster.

## Test

`a_restored_cluster_requires_certificates_if_the_old_ones_settings_do` in `crates/cli/tests/operating/certificates.rs`.

## Cost

To restore without the requirement, name a copy of the profile that has no such settings beside it.
