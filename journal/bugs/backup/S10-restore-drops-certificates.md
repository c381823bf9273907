# S10: A restored cluster stopped requiring members' certificates

**Status:** fixed.

## How it showed

Seven real replicas required members' certificates. They were backed up and restored as the runbook said, and a key alone then paid. Nothing said that the requirement was gone.

## Cause

As in [S9](../security/S9-members-certificates.md), the requirement is a setting of each replica, and no part of the ledger. `kestrel restore` wrote new settings, and took the requirement only from its own flag, which the runbook did not name.

## Fix

The command reads the old replicas' settings, which lie beside the old profile in the directory that the operator keeps. If any of them requires certificates, so does the new cluster, and each member gets a new one.
Settings that cannot be read are passed over, since they must not stop a restore. The command always says whether certificates will be required, and names the flag if not.

With nothing but a backup and a profile, the command cannot know what the old settings were. The operator then gives the flag, as for a new cluster.

## Test

`a_restored_cluster_requires_certificates_if_the_old_ones_settings_do` in `crates/cli/tests/operating/certificates.rs`.

## Cost

To restore without the requirement, name a copy of the profile that has no such settings beside it.

## Review

On seven real replicas a key alone was refused after a restore, a restore of that, and a salvage and recovery. Relative, bare and default paths to the profile and `KESTREL_PROFILE` all find the settings. A symbolic link to the profile counts as a copy, and the command then says that certificates are not required.
Settings that required certificates were passed over if anything else in them failed to load here, such as a key of another release or one that `--set` supplies. The command now reads that one key alone, names a file that it cannot read, and has `member_certificates` in its JSON (`a_restore_heeds_old_settings_that_it_could_not_run_and_names_those_it_cannot_read`).

A second review restored a real backup beside 17 forms of the old settings, and found no fault in that repair. A dotted key, an inline table, a quoted `"true"`, a byte order mark and a symbolic link all keep the requirement, as does the last replica's file alone.
If the only file that asks for certificates is not valid TOML, is empty or is a link to nothing, the restore still succeeds without them. It says that they are not required, and names the file only in the first case.
