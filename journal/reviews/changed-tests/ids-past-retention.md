# Tests changed for ids past retention

[An id that cannot be searched for is now too old](../../bugs/retention/bare-id-paid-again.md).

| Test | Change | Why |
|---|---|---|
| The simulator's oracle of payment ids | It forbids a second use of an id that has no lasting number, even below the floor. In return it allows `too old` for a return, and for an id without `since` once the ledger's table has forgotten any, but only if the floor has risen. | It allowed the second payment, and forbade the answer that replaces it. |
| `recent_backup_lets_an_id_be_paid_twice.py` | It demands that the restore is refused, and then adds `--shorten-history`. | It must still reach its trigger. |
| `statement_with_two_starts_is_too_old.py`, and the restores of the storm and of the lab | They add `--shorten-history`. | Some restore a recent backup. |
| `given_up_floor_lets_an_id_be_paid_twice.py` | Its set-up asks a sound replica for the floor. | It asked any replica, and the damaged one's answer is part of the bug. |
| `an_id_is_paid_once_after_the_ledger_has_forgotten_it` | The old id must be too old, and so must a new one without `since`. | It demanded the second payment. |
| `snapshot_crosses_an_epoch.py` | Its new payment after the floor has risen gives `--since`. | That is now required. |
| The planted bug `offers/forgotten-is-unknown` | It patches the new code to the same effect. | Its line is gone. |
| The model of one payment id | It has the new rule, and demands that no honest gateway ever has an id paid again. | It demanded a state with the second payment. |
| Two tests of `--accept-missing` in `operating/floor.rs` | They look for the blocks that a backup lacks at its start in `missing`. | Its `first_height` is now the floor, so one failed and the other would have passed whatever the backup held. |

## The second reading

A second reading found four changes that had loosened more than the fix needs, and made them strict again.

| Test | What was loose | What it does now |
|---|---|---|
| The simulator's oracle | Once the floor had risen, any return could be too old, even that of a retained payment. | A return has that excuse only if no retained block holds its payment. |
| The restores of the lab and of the storm | All gave `--shorten-history`, so none would have noticed a whole backup being refused. The storm restores no recent backup. | The lab gives it only for `Genesis::ShortBackup`. The storm gives it only for a series of one, since the floor may rise while that is copied. |
| `recent_backup_lets_an_id_be_paid_twice.py` | On 0.2.0 it stopped at the missing refusal, before its trigger. | It demands the refusal of a program that has the option. On 0.2.0 it shows both second payments. |
| `given_up_floor_lets_an_id_be_paid_twice.py` | It no longer checked the floor that the command shows. | Its verdict includes that floor and the damaged replica's. It shows the bug on 0.2.0. |

The others are as strict or stricter.
