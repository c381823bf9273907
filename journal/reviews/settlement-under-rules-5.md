# A review of settlement under rules 5

**Summary:** An independent test of [the invariants](../decisions/settlement-invariants.md) on real processes found three faults and one misleading message. All are fixed.

| Finding | Fix | Test |
|---|---|---|
| A migrated ledger that chose net before its first close could never close a day. | A net debit that no close has left awaits no record. | `migrated_ledger_that_chooses_net_can_never_close_a_day.py` |
| A hold outlasted a prefunded close, and the currency became net with its member past the cap. | A change to net demands the cap outright. | `prefunded_close_lets_a_reservation_pass_the_cap_of_a_net_currency.py` |
| A refused `day close` named positions that were already carried over. | A position shows `carries_over`. | `refused_close_names_positions_that_were_carried_over.py` |
| After old settlements that moved no balance, `day close` advised only a model. Choosing net alone leaves those credits to be withdrawn. | It points to the guide's steps. | `rules_5_meet_the_debts_of_rules_4.py` follows those steps. |

These fixes, and the ids of a logbook's settings, were not reviewed again.
