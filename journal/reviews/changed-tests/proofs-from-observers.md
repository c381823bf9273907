# Proofs from observers, and the names of silent members

| Test | Change |
|---|---|
| The simulator's `check_history` | A swamped replica may lack the next block if a peer proves its newest by later ones. Only voters counted as peers, although observers serve history too. They now count. Seed 16 of `observers` failed without that. |
| `a_member_that_lets_its_offers_expire_is_reported_until_it_answers` | It demanded the member's number in `/metrics` and `/status`, which need no key. It now demands that only the console has it. |
| The list of failing seeds | It has gained `observers` 84, for [an open stall](../../bugs/recovery/gateway-in-doubt-keeps-its-members.md), and plain 11577, for [a late hold](../../bugs/consensus/block-counts-two-milliseconds-too-little.md). |

## The verdict of an independent check

| Test | Verdict |
|---|---|
| `check_history` | **A little weaker.** An observer may copy from another observer, so the excuse is right for it. A voter copies only from voters, and is now excused by an observer's proof too. The excuse still covers only the block after a swamped replica's newest, and no wrong proof. |
| The silent member | As strict. The console must name the member, and `/status` must not. The reports of peers and of observers pass through the same lines, and `/metrics` has no such label left. `kestrel status` now merges several silent members into one sentence. |
| The failing seeds | Each has a row in the known issues. |
