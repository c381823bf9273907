# An id with an unused number is paid again past retention

**Status:** partly fixed. It is fixed under rules 3 for the newest 16 to 33 million ids. It is open for an id that the ledger's table has forgotten, so its cases are expected to fail under rules 2.

## How it showed

Independent tests of payment ids paid an id, with no number or under one, and sent it past retention with another number and no `since`. It was paid again, even when that very request had been told of the first payment before. Release 0.2.0 does the same.

## Cause

A request with a number [need not name `since`](bare-id-paid-again.md), because its number is taken to guard it. But a request whose id is already used leaves its number unused. The ledger's table forgot the id after a minute, although it had room.

## Fix

Under rules 3 the table forgets only when it is full. It is certified state, so snapshots carry it to new replicas, observers, backups and restores. An id that it holds is a repeat under any number.
Ids without `since`, such as those of the `kestrel return` of 0.2.0, also go on working past retention until the table is full. `kestrel status` says when it is half full.

Every ledger that uses ids now grows to the table's full 1.2 GB, and its snapshots grow with it. At 15,000 ids a second that takes 37 minutes, and one member can use the table up.

## What was tried or ruled out

Once both the table and the history have lost an id, nothing tells its repeat under a new number from a new payment. So a gateway must pay both or refuse both. A sender that gives `since` is safe.

- Refusing both would stop the plain `kestrel transfer` of 0.2.0, and every program that keeps one number for each id, which that release documents as safe for ever.
- Exempting only what that command sends is not sound. It sends a random UUID under a random client number, and so does a program that takes a new client number at each start and repeats a UETR.
- Using up the number of a repeated id would not stop a number that is first sent past retention. It would also change the checksums of ids, on which the logbooks of 0.2.0 rely.

## Test

[`id_that_gains_a_number_is_paid_again`](../../../check/cases/id_that_gains_a_number_is_paid_again.py), [`id_under_a_second_number_is_paid_again`](../../../check/cases/id_under_a_second_number_is_paid_again.py),
`under_rules_3_an_id_is_remembered_whatever_its_age_and_its_number`, `under_rules_3_the_table_forgets_only_when_it_is_full`.
