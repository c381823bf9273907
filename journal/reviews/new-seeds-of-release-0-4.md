# The new fault seeds of release 0.4.0

**Summary:** Of 200,000 new seeds, eight failed. Three show two new bugs, of which one stalls and one refuses a start and is not explained. Two are a known bug, and three are stated limits. None showed a lost payment or a wrong answer.

The seeds are plain ones from 914,000,000, and the build is `e98f2fa7`. No harder family was part of this run. Someone who wrote none of the code traced each failure but the last.
`kestrel-lab sim --from SEED --seeds 1 --trace` repeats one. A run ends at its first violation, so it does not show what would have followed.

## The failures

| Seed | Kind | Cause | What the trace shows | How sure |
|---|---|---|---|---|
| 914033168 | Stated limit | [Backlog](../bugs/consensus/H11-leader-wakes-and-serves.md#still-open) | Repeated plots press one client's batches on gateways of 2 KiB, which refuse 17,069 calls. Every member is answered throughout. The calls fall steadily from 1,250 a second to 130, and five errands are left at the deadline. | The steady drain is traced. That those five belong to the backlog is inferred |
| 914057828 | New bug: stall | [A leader refuses its own date](../bugs/consensus/leader-refuses-its-own-date.md) | The clocks step 405 s ahead, and then 311 days back. A leader that missed the first step dates its blocks by it, and votes for none of them. One of the other two replicas computes wrong results. | The leads and the missing votes are proved. That the date came from a peer is inferred |
| 914085347 | Stated limit, but wider than it was stated | [Corrected clocks](../bugs/consensus/corrected-clocks-stall-the-ledger.md) | The clocks are 1,093 s ahead for 143 ms, and the leader cuts four blocks with that date afterwards. Three of five replicas refuse them. The clocks end up 894 s ahead, which leaves a lead of 198 s. | The leads and the refusals are proved. That those three never heard the clocks agree is inferred |
| 914127219 | Open bug | [Pulls of two blocks](../../docs/known-issues.md#stalls-and-crashes) | Replica 4 was wiped, and each pull brings it two or three blocks. It gains about 35 blocks a second and the ledger about 105, so it ends 2,170 behind. The others settle throughout. The listed seed 260 fails with the same violation. | Traced |
| 914133130 | New bug: a start is refused | [Its own files are called foreign](../bugs/storage/own-history-files-are-called-foreign.md) | Replica 1 loses both small files of its history, and a start is interrupted. The next finds two salts. | Not explained |
| 914133863 | Open bug | Pulls of two blocks | Replica 2 pulls two or three blocks at a time, and stays hundreds behind a ledger that gains about 100 a second. | Probable. Only its heights and last pulls were read |
| 914134444 | Stated limit | Backlog | Gateways of 2 KiB refuse 4,847 calls. Every member is answered throughout, the calls fall from 280 a second to 100, and 20 errands are left. | Probable. The open errands were not identified |
| 914186257 | A start is refused | Probably that of 914133130 | Replica 0 stops with the same message. | Not explained. Only the message was read |

The known issues said that a stall after corrected clocks needs voters that have restarted since the correction. In 914085347 none had. One ran throughout, and two started behind a partition while the clocks were ahead.

## Method

The trace shows neither the size of a clock's step nor a block's date. So a debugger printed the results of `WallClock::set_wrong` and of `Entry::then`, in `ledger_time/bounds.rs`, from the same program.
No seed was run with more time or with a check turned off, and none of the failures was tried on real processes.
