# The seeds that are known to fail, under rules 5

Rules 5 and the changes to the simulator redrew the seeds. No seed's number, and no oracle, was changed to pass.

| Seed | Now |
|---|---|
| `epochs` 322 | It passes. Seeds 42 and 82 fail, and their traces show [the same bug](../../bugs/recovery/accused-voter-misses-an-epoch.md). |
| `rules-2` 260 | It passes. Plain seed 260 still shows its bug. |
| `restored-memory` 106 | It passes. [Its limit](../../bugs/recovery/restored-candidate-wins-a-term-twice.md) stands, and has no test. |
| Plain 914057828 | It passes. [Its bug](../../bugs/consensus/leader-refuses-its-own-date.md) is open, and has no test. |
| Plain 914085347 | It passes. Its limit has a directed test. |

An independent reading called this looser, since one bug and one limit have lost their tests.
