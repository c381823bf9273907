# U9: a power cut could take the only copy of a new key

**Status:** fixed.

## How it showed

It was found by reading, and then shown with the lab's power cut. After `kestrel member keys add` the key was in force, and its file was gone. `kestrel certificate add-authority` could leave a
profile that trusted an authority whose key was lost, and `renew` and `member` could lose what they had reported as written.

## Cause

The first synced its file, but not the directory. `write_secret` synced nothing, nor did the writes of certificates, and the profile's replacement did not sync its directory.

## Fix

Each of these files is synced, and then its directory, before the command goes on. All but a member's key, which must be new, replace the old file by a rename. A key file that an earlier run
left is synced before its hash is sent. `init` and `restore` already synced their whole tree.

## Test

`new_certificates_and_their_keys_survive_a_power_cut` and `a_key_that_the_ledger_has_taken_survives_a_power_cut`, in `crates/cli/tests/operating/power.rs`.

## Cost

Two syncs for each file, so `init` makes two more for each member.
