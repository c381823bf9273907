# M4: A command that died while it wrote a new key left an empty key file

**Status:** fixed.

## How it showed

`kestrel member keys add` was ended at its first write to the key's file. Every repeat then failed with "a member key looks like …", until the file was deleted by hand. No key was lost, since its hash had not been sent.

## Cause

The file was created under its final name, and written afterwards.

## Fix

The key is written and synced under a temporary name, and then moved to its own, which must still be free. `kestrel member add` uses the same code.

## Test

`a_command_that_died_while_it_wrote_a_key_can_be_repeated` in `crates/cli/tests/operating/power.rs`.

## Cost

The program now depends on the crate `tempfile`, which only tests used. A crash can leave a file `.tmp*` beside the keys. Only its owner can read it, and the key in it was never in force.
