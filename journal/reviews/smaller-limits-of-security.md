# A reading of the smaller limits of security

**Summary:** Of seven listed limits, one did not show and one is narrowed by rules 3. The others stay.

| Limit | Finding |
|---|---|
| A read beyond its member's share shows an expired hold for a second | It did not show. A suspended member read three holds, each about 0.2 s after its end. An idle leader cuts a block when a hold is due (`an_idle_leader_cuts_a_block_when_a_hold_is_due_and_once_a_minute`). A change that made such reads wait for a block was written, and dropped as needless. |
| A replica repeats an acceptance for a new offer of the same id | By reading, the ledger must forget the id within the signature's five minutes. Under rules 3 it forgets none until its table is full. |
| A search takes longer if others have used its reference | Not tried. An index by party is a new format. |
| The operator's ranges have no limit | The manual promises that, so that no limit stands in the way of a correction. |
| A released voter answers reads | Release 0.2.0 documents that, and `released_voter_fails_an_empty_feed.py` demands it. |
| The members' default limits add up to more than a replica's memory | Not tried. A common bound would refuse holds within a member's documented limit. |
| No advisories are checked offline, and none for Python or JavaScript | One run against RustSec's advisories of 2027-01-01 reported only RUSTSEC-2026-0543, that chrono is unmaintained. Python and JavaScript are unchecked. |
