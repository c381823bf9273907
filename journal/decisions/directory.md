# The directory, and presence

**Status:** current.

**Summary:** A member's row has a BIC and two flags, and a payment that a flag stops is refused as `unknown_payee`. Replicas notice a silent payee from final events alone, and the cluster's health does not change for it.

## The problem

In a trial a bank was offline for ten minutes. All 479 offers to it were made, 421 expired, and over 5,000,000 of its payers' money was locked while the console said "healthy". A member could not learn who "member 1" was either.

## The options

These were compared by reasoning. Nothing was timed.

| Question | Chosen | Not chosen |
|---|---|---|
| Which refusal? | `unknown_payee`, with the directory to say why | A new one, with the ISO code for an agent that is offline. A payer of release 0.3.0 could not read it, and has not opted in to anything. |
| Where are the flags? | In the member's row, with an index of only those members that have set one. While it is empty, a payment pays for one test | A lookup of the payee's row for each payment. Or the position, which a payment edits anyway, but a member has one for each currency and may gain more. |
| Do returns pass `offers_only`? | Yes | They have no form as an offer, so a member that screens could never get its own money back. |
| Does signing off end the open offers? | No, the payee may still answer them | Cancelling them would free the payers' money sooner, but a bank signs off in order to finish its work. |
| Who notices silence? | Each replica's process, from the events of final blocks | The ledger's state, which would add a write for each offer. Or the ledger signing a member off by itself, which one payer could provoke. |
| Is the cluster then degraded? | No. The summary, the advice and an alert name the member | Upgrades wait for a healthy cluster, so any member could hold one up. |

The first sketch counted each payee's open offers. A replica that skips blocks through a snapshot would never have got that count back to zero. Now any answer ends a silence, and so does time.

A member's own `set_presence` would have stopped its older feed readers, since they fail at a command that they do not know. So a feed gives it only to readers that ask.

## What is left

The first version named the payee in a label of `/metrics` and in `/status`, which need no key. The outside check caught the label. Only the console names a silent member now.
