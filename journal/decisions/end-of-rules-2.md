# The end of rules 2

**Status:** current.

**Summary:** A block of rules 2 that shows every voter on 0.4.0 or later starts rules 3, with no request. Code that served only programs of 0.1.0 and 0.2.0 is deleted, and their indexes are made again once.

## The problem

Seven rows of the known issues began with "until rules 3 are active". Each had been fixed, and each stayed open for any operator who never ran one command. A migrated ledger, and one that was restored
from an old backup, began with all of them again. The fallbacks for replicas of 0.2.0 had meanwhile caused three bugs of their own, in the list of revoked keys alone.

## Options

| Option | Result |
|---|---|
| Leave it to the operator, and have `status` remind them | That is what 0.3.0 does. A reminder fixes nothing. |
| Have the leader send an ordinary `ActivateRules`, which 0.3.0 would execute alike | Not built. A request needs a key of the operator's, and perhaps approvals, and a replica has neither. A replica that could forge one would be a worse fault. |
| Refuse to serve members under rules 2 | Not built. It turns a rolling upgrade into an outage. |
| Go straight to rules 4 | Not built. Every upgraded ledger should reach rules 4 by the same decision. |
| **Derive it from the block's list of supported rules** | Chosen. It is one function, `Support::rules_after`. No earlier release could list rules 4, so every old history replays unchanged, which the golden files check. |

The end is applied after the block's requests, so an operator's `rules activate 3` in that very block settles, and is not refused as too late.

## What it costs

Release 0.3.0 computes another header for that block. `rules_2_end_with_the_last_upgrade.py` shows on the real programs what follows: an observer and a voter that is rolled back exit with 65,
the archiver raises an alarm, and each goes on from its own files once it is upgraded. An operator avoids all of it by activating rules 3 first.

If that block is stored but no voter has executed it, and a majority is then rolled back, 0.3.0 certifies the block without the change. This was first thought to need a second round among the voters.
Later releases now [follow the certified headers](../bugs/upgrades/rollback-at-the-end-of-rules-2.md) there.

## While rules 2 last

One absent voter keeps them alive, and a lost majority cannot activate anything. A cut under rules 2 gives up whole blocks, so `recover --cut` is refused if another key's request would go with them.
It is allowed if none would, since the refusal would then force the operator to pay a thief for nothing.

## Reading a block under its own rules

`recover` and the cut opened every block under the newest rules, which was harmless while rules 3 added no operation. With new operations, a replica of 0.4.0 would have read further into a parcel than
one of 0.3.0, and made another copy under the same block id. The cut now takes each block's rules from its result. A copy also ends its parcel after each batch of rules 4, because the cut may drop
the activation that such a batch needs, and the rest of the parcel would then be lost.

## The old indexes

Release 0.2.0 did not index the references of fundings. Release 0.3.0 made up for that in each search, by reading the operator's old blocks after each start, and still missed a refused withdrawal.
The history now treats each such index as damaged when it opens, and records in one small file how far it has come. An index cannot say which release wrote it, since 0.3.0 must still read it after a rollback.
The work is not done in the background, because the history's writer also syncs the log.
