# What a refusal may tell

**Status:** current.

**Summary:** To learn that another's account can be paid, pay it.

**The problem.** A transfer that its sender could not afford was refused for the first broken rule, and the payee's rules came before the funds.
So any member could learn, free and unseen, whether any account exists, is frozen or closed, and what currency it holds. A payee could also
fetch the receipt of any request that named its account, and so scan for a payer's `insufficient_funds`.

**The rule that we chose:** to learn that another member's account can be paid, a member must pay it. Putting the funds first is not enough for that.
Going through every operation found these, and each is a line of `a_request_that_pays_nothing_into_anothers_account_shows_nothing_about_it`.

| The probe | What it showed | Now |
|---|---|---|
| Pay *from* the account | `unknown_payer` or `not_owner` | always `not_owner` |
| Pay it more than one has | everything | the sender's funds and cap come first |
| Link one cent to it with a transfer that one cannot afford | which of the two failed | other members' accounts come after all of the link's transfers |
| Link one cent to it with one cent to an account that is known to be missing | `account_frozen` or `unknown_payee` | one reason for any account of another's |
| Hold one cent for it, and release that | everything, and the payee sees no hold | a hold does not look at it; the confirmation does |
| Fill a shared pool | how many holds and ranges the others have | [there are no pools](member-limits.md) |

**The price.** A payer is no longer told AC04 (closed) or AC06 (blocked) for another bank's account, only AC03. Banks often mask those two anyway, so as not to
tip off a suspect. And a hold for a mistyped account fails only at its confirmation. Showing holds in the payee's feed would have kept that check, but made
the probe only visible, and still free.

**Reads.** A refused request's receipt now goes only to its sender and the operator. Feeds, statements, positions and balance proofs already left refusals out, and
`a_payee_finds_no_trace_of_a_refusal` now holds them to it. A request's status, holds and clients are looked up under the caller's own member, and a missing account
reads the same as another's.

**What remains.** A payer that can afford it learns that an account cannot be paid. Every member sees how many requests each block holds.
The time that a lookup takes is not padded.
