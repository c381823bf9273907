# Proofs from observers, and the names of silent members

| Test | Change |
|---|---|
| The simulator's `check_history` | A swamped replica may lack the next block if a peer proves its newest by later ones. Only voters counted as peers, although observers serve history too. They now count. Seed 16 of `observers` failed without that. |
| `a_member_that_lets_its_offers_expire_is_reported_until_it_answers` | It demanded the member's number in `/metrics` and `/status`, which need no key. It now demands that only the console has it. |
| The list of failing seeds | It has gained `observers` 84, for [an open stall](../../bugs/recovery/gateway-in-doubt-keeps-its-members.md), and plain 11577, for [a late hold](../../bugs/consensus/block-counts-two-milliseconds-too-little.md). |

Nobody has checked this page.
