# A stolen gateway can lie about what its history holds

**Status:** open.

## How it showed

The manual lists it. A stolen replica can let a return exceed its payment, or have one refused. It can have an id paid twice if the member signs it again after the ledger's table has forgotten it. That takes a minute under rules 2, and 16 to 33 million ids under rules 3.

## Cause

Execution does not read the history. It believes what the gateway says that it found there.

## Fix

None was made. Voters would have to search their own histories before they vote, which changes the protocol and makes a vote wait for a disk.

The archiver and `audit` cannot cheaply notice a repeat either. They execute with the ledger's table, so they would need a second index of every id beyond it. An audit checks each span between snapshots by itself. An honest gateway also pays an id again if it is past retention and has a new number, or a later `since`, so a repeat alone is no evidence of a lie.

## A receipt as the evidence of a return

A return or a notice could carry its payment's receipt, so that the gateway need not be believed. The aim was a return within twice the CPU time of a new payment, which takes [2.3 to 7 µs](../../decisions/resolving-by-block.md).
[A prototype](../../../experiments/receipts-as-evidence/evidence.rs) builds and verifies such evidence with the receipts' own code. These are microseconds of CPU time, the least of five runs, on a busy machine and without link-time optimisation.

| Payments in the block | Executing one of them | The gateway hashes the block | Each replica checks the path | It checks the certificate | Bytes |
|---|---|---|---|---|---|
| 100 | 1.1 | 26 | 1.9 | 44 | 872 |
| 1,000 | 0.7 | 153 | 2.0 | 45 | 969 |
| 4,000 | 0.7 | 549 | 2.1 | 44 | 1,065 |

| Design | Result |
|---|---|
| The whole receipt | Each replica spends 46 µs on a return, and its gateway up to 550 more. It must also read the whole block again, where it now reads a page. The state would need the keys of every past epoch. |
| A path to an accumulator of headers in the state | Not built. It saves the certificate, and adds a second path of some 30 hashes. The gateway's cost stays, unless the history stores each block's tree, which is over 32 bytes for each payment. It proves nothing about payments from before the accumulator began. |
| The member signs the payment's amount and date with its return | Not built. It costs replicas nothing, but the member must first verify a receipt, since it learns those from a gateway too. It takes a new signed form in both clients and the connector, and the present form would have to be refused. A member with a gateway's help could still attest a payment that never was. |

No design that proves the payment comes near the aim, so none was put into the rules. None of them stops a gateway from denying a payment, since an absence has no proof.

## Test

`a_gateways_false_evidence_lets_no_return_exceed_its_payment`, which is expected to fail. `under_rules_3_an_id_is_remembered_whatever_its_age_and_its_number` shows that a lie about an id in the table has no effect.
