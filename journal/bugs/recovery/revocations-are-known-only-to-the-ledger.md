# A recovery or a restore brought back keys that were known to be revoked

**Status:** fixed for a revocation that was made with the cluster's own directory. A restore also finds one on a disk there, and [the replicas now keep lists too](revoked-key-is-back-after-a-recovery.md).

## How it showed

In one independent test, `recover` without `--revoked` settled the uncertified payment of a key that the operator had just revoked. In another, a restore brought back a key that its member had revoked, and the key paid.

## Cause

Only the ledger recorded a revocation, and these commands lose the ledger's end. The guides relied on the operator's memory, and did not mention the members' own revocations.

## Fix

The command line lists each settled revocation beside its profile. `recover` treats those keys as named by `--revoked`, and so demands a choice if one has an uncertified request.

`recover` and `restore` then list the members' keys that are in force again, and `restore` searches the old disks too. `open` revokes those that are left before it opens anything. Both commands and both guides say to ask the members.

## Test

`recover_settles_a_revoked_keys_payment.py`, `members_own_revocation_is_lost_in_a_restore.py` and `open_repeats_a_lost_revocation.py` in `check/cases`. `recover_misses_a_key_that_was_revoked_elsewhere.py` still fails.

## Why a revocation from elsewhere has no fix

Take two histories. In both, the leader logs a payment and dies before it hears any vote, and the other machines are later lost.

1. The others got the block, and acknowledged the payment. Nobody revoked the key. The recovery must keep the payment.
2. The others never got it, and the member revoked the key from its own machine. The recovery must drop the payment.

The leader's disk and the operator's directory are the same in both, byte for byte. So `recover` does the same in both, and is wrong in one. Only the member knows, which is why the command lists the keys and takes `--revoked`. To acknowledge a revocation only once every replica has it would close the gap, but a leaked key could then not be revoked while one replica is down.

## Cost

`open` needs the operator's key if there is something to revoke.

## Wrong guesses

At first the list had only the keys. `joiner_that_cannot_write_opens_again.py` then showed the advice to cut a payment that had been acknowledged just before the revocation. So the list also has the revocation's block and the last of the two terms before it. A log that shares such a term is final up to that block.

Demanding `--revoked` or an explicit "none" would stop nearly every scripted recovery under load, and give the operator no more knowledge. Revoking in the restore's own block would make the documented repetition fail, since the ledger refuses a second revocation.
