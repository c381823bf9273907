# S7: the guides exposed a key, and advised too little memory

**Status:** fixed.

## How it showed

Both were found by reading. The `curl` commands of the guide and of `kestrel dev` put a member's key among a process's arguments, where any user of the
machine can read it. From about 25 million accounts on, a replica on a machine of the advised size passed its memory limit while it checked a peer's snapshot.

## Cause

The key was substituted into `--header`. The advice of 245 bytes an account forgot that the default limit is three quarters of the machine.

## Fix

The commands pass the header through a pipe. The advice became 330 bytes an account, and is 500 since balance proofs have a tree of their own.

## Test

`no_guide_puts_a_key_among_the_arguments_of_a_process` and `the_memory_advised_for_an_account_keeps_a_replica_under_its_limit` in
`crates/cli/tests/operating/deploy.rs`.

## Cost

None.
