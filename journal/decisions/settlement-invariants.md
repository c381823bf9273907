# Invariants in place of cases for settlement

**Status:** current.

**Summary:** Under rules 5 a close, a reservation and a change of model check what must be true of the state, and no longer look for known bad histories. Each refusal comes before the central bank pays.

## The problem

A random walk over one replica, with books of its own, showed that a credit could leave the scheme twice in plain use. Rules 4 had three checks, each written for one history, and [nine other histories](../bugs/README.md) passed them.

A member's *own money* is its balances plus its net debit. No payment and no net settlement changes it. The scheme is sound while these hold:

- In a net currency nobody's own money is below zero, nobody can come to owe more than its cap, and whatever the central bank paid for one close is recorded before the next.
- In a prefunded currency no account was taken beyond its overdraft.
- No settlement is recorded without moving a balance.

`crates/ledger/src/rules/invariants.rs` checks them where they can break. It reads only the state, so it also judges what rules 4 left.

## Reservations across a close

A credit backed an offer or a hold, and the close then paid that credit out.

| Option | Result |
|---|---|
| **Reservations must fit the cap by themselves** | Chosen. The worst exposure is `max(0, debit) + held`, which is within the cap just if `debit + held` and `held` both are. So transfers keep their check and their cost. A member with a cap of zero makes no offers in a net currency. |
| Check the cap at the acceptance, or cancel such offers at the close | Not built. It would keep those offers, but a hold's confirmation and an offer's acceptance are promised never to fail for a cap. |
| Pay out only the credit that backs nothing | Not built. The operator's programs pay the trial balance's net debit, and would not read a new field. Changing that figure would leave debtors paying in more than creditors are paid. |
| Let the credit back them, and refuse the close while it does | Kept only as the last guard. As the rule, any member could put the close off for a year with one hold, and steady offers would never leave a gap. |
| Refuse the settlement | Too late, since the central bank has paid. |

The last guard is for reservations of rules 4, and for a cap that is cut afterwards. The operator can then release the holds, wait an hour at most for the offers, or raise the cap.
In one run of the outside check, which sets caps of zero at random, it refused 20 of 35 closes.

## A close that overtakes a record

| Option | Result |
|---|---|
| **Refuse the close until each position has a record, which may be of zero** | Chosen. The old `RecordSettlement` says "nothing was paid", so the API gains no message. It needs no approval, and so does not bar a real record. |
| Take a late record under the earlier date | Not built. The next trial balance has by then asked the central bank for the same credit again. |
| Refuse only if some positions are recorded, or a credit was spent | Not built. One approved order usually holds all the records, so the likeliest race shows neither. |
| Have `day close` ask first | Not built. Programs and timers close days. |

An operator who closed days without settling them must now record zeros, or not close.

## A currency with no model

| Option | Result |
|---|---|
| **Refuse every settlement, and let the first model be net after the close** | Chosen. No program can work until its currency is net, so its author learns that in the first test. If the central bank has paid all the same, the operator chooses net, which locks the credits at once, and records it. |
| Have `init` demand a model | Not built. It stops every script that never settles, and misses a currency that is added later. |
| Default to prefunded | Not built. The close would clear the net debits, and a payment that had been made could never be recorded. |
| Lock all credit until a model is chosen | Not built. It is the only form that also stops a payout which nobody records. But it refuses the withdrawals of every ledger that never settles. |
| Move the balance at an old record | Not built. A program that moves it too would credit twice. |

A ledger that recorded such settlements under rules 4 has its next close refused until it has a model, so it learns before the central bank pays again. If rules 5 begin between a close and its records, it chooses net and records them.
`day close` also names each currency that has net debits and no model.

## What rules 4 left

Rules 5 make none of it worse, but cannot undo it. Debts stay, and so do holds and offers, which are promised never to fail for funds.

Rules 4 could let a currency go from net to prefunded with one account overdrawn by a payout, and the credit in another. Rules 5 at first [let that credit be spent](../bugs/rules/paid-out-credit-in-a-second-account.md).
The state is the same as that of an overdraft which was cut while drawn, where the other account may pay.

| Option | Result |
|---|---|
| Refuse the activation while such an account exists | The credit can be spent under rules 4 meanwhile, and their other faults stay too |
| Block the member's other accounts at the activation, or set them off | It stops or moves a sound member's money, unasked, if its overdraft was merely cut |
| Bound every prefunded payment by the member's sum | It reads one more row for every payment, and changes for good what a cut overdraft means |
| Mark such positions, and bound their payments by the sum of their balances | It needs a new field in the row that every payment hashes, and denies those members their other overdrafts |
| **Mark their books, with the sum of their overdrafts, until a close finds the accounts covered** | Chosen, and the only one that was built. The index of books lists the marked ones, so a payment reads its book only while there are any. A member whose overdraft was merely cut can pay that much less until it has covered the account |

The marks are made by the first block of rules 5, since release 0.4.0 must still get the header of the block that activates them. A restore from a backup that ends at that block gives its first header the new rules,
so comparing a block's rules with its parent's would have missed it. The block that `restore` executes goes by the old cluster's last header instead.

## What a test of it found

- A change to net first let a member stay past its cap if its exposure did not rise. A prefunded close can leave a hold there with no cap cut, so the change now demands the cap outright. Only a close keeps that allowance.
- A migrated ledger opens with net debits that no close has left. Once it was net, its first close waited for records that nothing could make.
- A refused `day close` also named the positions that were carried over, which no read showed. A member's position now does.

## The test

`crates/ledger/tests/ledger/explorer` walks 600 ledgers of 300 blocks each, with a central bank that pays by the trial balance and records late. One walk in four has amounts near 2^63. Under rules 4 it breaks seven of its thirteen invariants,
which the test demands. Under rules 5, and from an activation half way on, it breaks none. Checking every walk against the model took over 60 s, so one in seven is.

## Costs

A close reads each position twice more, of at most 100,000. A change from net reads every account once. A reservation compares one more number, in a row that it has already read. None of these was timed.
