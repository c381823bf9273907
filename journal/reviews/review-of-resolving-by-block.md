# Review of resolving by block, and of the fix for K5

**Summary:** No wrong answer in 800,000 repeats. One member could hold up the others' lookups, which is fixed.

An independent test read [the change](../decisions/resolving-by-block.md) and attacked it on real processes, when its directories still had pages of 8 KiB.

| Finding | Outcome |
|---|---|
| Many notices of one payment, and lookups that named it, kept other members' repeats waiting for 3 to 14 s. Release 0.4.0 took under 0.2 s. | [Fixed](../bugs/server/notices-multiply-a-shared-read.md). Both forms of its script were run again. |
| By reading only: a block that every replica has lost is never known to be lost while a voter is down or runs 0.4.0, so ids stall. | That is [meant](../bugs/retention/rebuilt-gateway-believes-a-later-since.md#cost), since that voter may have the block. The guarantees now say so. |
