# Settlement models

**Status:** partly replaced by [the invariants of rules 5](settlement-invariants.md).

**Summary:** Under rules 4 a currency is prefunded or net. A prefunded one has no settlements, and a net settlement moves the balance. The clearing guide had mixed the two, and so paid a payee twice.

## The problem

A payment moves the balances and the net debits alike. The guide prefunded a bank, and then also had its net debit paid at the central bank, which moved no balance. After one payment of 25,000 the payee
received 25,000 there and withdrew 25,000 too. The trial balance passed, since the ledger did not know of the first.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Is a better guide enough? | No. The ledger refuses the second way. | A warning, which a program never reads. |
| How does a net settlement name its account? | A new operation, `SettleNet`. The old one is refused once there is a model. | A new field of the old one. A script that follows each settlement with an issue would have credited twice. |
| When is the model chosen? | At any time, for the open day. A change to or from net waits until the last close is settled. | Only at a close with nothing unsettled, which was the first plan. Payments never pause, and a ledger that ran prefunded has never settled, so that moment never comes. |
| What does a new currency get? | No model, and `day settle` then needs a confirmation. | Prefunded. It is safe, but it would refuse every program of 0.3.0 that records settlements, on a ledger whose operator had chosen nothing. |
| How does a prefunded close free the caps? | As a settlement of the whole position, in the next day's book. | Opening the next day at zero. A day would no longer open as the last one closed. |
| What if the creditor has spent its credit? | The account goes below its overdraft. | A refusal. The central bank has paid by then, and the books must say so. |
| How do members see it? | As an issue or a withdrawal, which their clients already read. | A new kind of event, which would stop the feeds of older clients. |

The payout's event names the member twice, so it stays out of the operator's feed. An operator pays out every withdrawal that it is told of, and that would have been the same bug again.

Choosing a model and settling a net currency both need approvals where those are required, since they decide what can be withdrawn.

## What a test of it found

A creditor with a cap of zero could pass yesterday's credit on, withdraw all its own money, and still be paid at the central bank. The first version had netted the two days. Each day is settled by itself,
so a credit of the last close now offsets neither the cap nor a withdrawal. A capped member's payment reads one more row for that.

The old operation was first given the new refusal. A client of 0.3.0 took that for a malformed reply and retried for ever, so it now gets `exceeds_position`.

## What remains

A program that calls `RecordSettlement` on a currency with no model still moves no balance, and gets no warning. Only its operator knows whether it moves the balances by itself.

## The count of a day's payments

A position counts its member's payments in 40 bits of one cache line, so a ledger that never closes a day wrapped after 2^40 of them: 2.3 years at 15,000 a second. The line has no room for more,
and a refusal would stop that member's payments. So once in 2^32 requests, each count that is half full is carried into the member's book. No payment does any more work.
