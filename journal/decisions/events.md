# Events that no request caused

**Status:** current.

**Summary:** Execution lists a block's events. Each ending has a leaf, and a feed shows events in a list of their own.

**The problem.** A hold expired in silence: a feed showed only requests, and only a request had a place and a receipt. Offers need the same for their expiry.

| Option | Why not |
|---|---|
| The leader writes a request for each expiry | It does not know the state when it cuts a block, since execution runs behind it. |
| The history works expiries out again | It would need the ledger's state. |
| **Execution gives a list of events** | Chosen. The history stores it, and an audit computes it again. |

An expiry takes effect before its block's requests, but is numbered after them, so no request's place depends on execution.
A block expires at most 16,384 holds and 4,096 offers. Old blocks have no events, and read as they did.

**Our wrong guess** was that events could be entries with neither `sent` nor `received`. The documented example reads `entries[0].received`,
and would have failed. So they are a second list, which JSON leaves out when it is empty.

A hold now keeps its reference. The client's search of the feed stays for two cases: a hold that release 0.1.0 made, and a repeat
of `hold confirm` after its hold has ended.
