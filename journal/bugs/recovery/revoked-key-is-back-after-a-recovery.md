# A revoked key pays again after a recovery or a restore

**Status:** partly fixed. It is open where every replica that executed the revocation has lost its whole directory.

## How it showed

A review of the known issues found it. The key was revoked through the API or from another directory, only lost disks show that, and the operator does not name it. Under approvals, a revoked key of the operator's came back too, and `open` only named it.

## Cause

[Only the ledger knew such a revocation](revocations-are-known-only-to-the-ledger.md). And `open` let the members in, whatever it had failed to repeat.

## Fix

Each replica lists every revoked key in `revocations` beside its settings, within some milliseconds of executing that block, with the final blocks that show which requests came before. `recover` and `open` ask each voter for its list, and all three commands read those beside the profile. At first no observer was asked, as `recover_ignores_an_observers_list_of_revocations.py` showed. `recover` now asks them too, before it gives up their blocks. That takes an order, or the observer's key in the directory. Otherwise it asks for a copy of the file. That helps where the data is lost and the settings are not: with a `data_dir` on another device, or one that was emptied, damaged or put back.

`open` opens nothing while a listed key of the operator's or a removed observer is back. `--with-key` and `--with-removed-observers` are the way out if too few approvers are left. A closed cluster whose one key has revoked itself passes to the key that `open` names.

## Options for the operator's keys

| Option | Verdict |
|---|---|
| The recovery's order carries the revocations | An order for the ledger is bound to a timeline, which is drawn only in the recovery. That needs new rules. |
| `open` has the gateways bar those keys | The members would not wait. But it is a second kind of revocation, which an observer that is down, a rebuilt machine and release 0.4.0 all lack. |
| **`open` refuses** | The ledger stays the only authority. The approvers have just signed the recovery, and so are at hand. |

## What is left

If the whole machines are lost, [two histories leave the same disks](revocations-are-known-only-to-the-ledger.md#why-a-revocation-from-elsewhere-has-no-fix). Opening to each member once it has confirmed its keys does not help, since the thief's key can confirm as well as any. The operator can already suspend the members that it has yet to reach.

A replica lists a key just after the answer. With all three killed straight after it, no list had the key in one of nine tries.

## Test

`recover_misses_a_key_that_was_revoked_elsewhere.py`, `key_that_was_revoked_elsewhere_pays_after_the_opening.py`, `recovery_revives_an_operators_key_under_approvals.py` and both `open_lets_members_in_*.py` hold. [`recover_misses_a_key_that_only_lost_machines_saw_revoked`](../../../check/cases/recover_misses_a_key_that_only_lost_machines_saw_revoked.py) is expected to fail.

## Cost

A pass over the table of keys on the executor, every ten seconds and after each revocation or change of limits, and a line of 140 bytes for each revoked key. Members wait for one more order if a key of the operator's has come back. A stolen voter or observer can have `open` revoke a sound key.
