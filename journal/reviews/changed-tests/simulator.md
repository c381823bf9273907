# Changed tests: the simulator

To judge these, each old rule was put back alone and run on 2,000 seeds.

| Change | Was the old test wrong? | As strict? | Now |
|---|---|---|---|
| 704e956: "15 s without progress" for the 30 s deadline | In part. 17 seeds missed the deadline, all while filling a history in messages of 8 KiB or less. | **No.** It dropped the deadline for serving members too. One errand every 15 s would have passed. | Both hold. Where history trickles, the deadline grows by 0.3 s for each block that replicas lack. |
| 704e956: small blocks or a narrow window, never both | Its demand for progress was. Such a cluster carries fewer parcels than its clients' retries, and overload may stall. | **No.** The safety checks lost those scenarios as well. | All combinations are drawn again. The tiniest are excused from answering, but must be safe and make blocks final. The rest meet every demand. |
| 704e956: gaps are excused under retention | Yes. 4 seeds kept a gap whose top every peer had dropped. Giving it up would destroy the older blocks below it. | **No.** With retention on, a block that *all* replicas had lost was excused, and so was a gap that should have been given up. | Only a gap whose top some replica has expired and none holds, and which has older blocks below it. |
| 59e3112, b17e19c: progress is counted afresh after a death or a start | Yes. A replica that diverged in the storm dies after the healing, and starts from nothing. | **No.** A replica that kept dying would have kept the run going for ever. | The deadline is not counted afresh. |
| 7d2ff49: clients try gateways in turn | Yes. Seen independently in one seed: one gateway of three reached the leader, and chance missed it for 15 s. No real client picks at random. | Yes. | Kept. |
| 6742660, d21cde4, 7b6d644, 083712f, 497e37c | No failing check was relaxed. They add faults and checks. | Stricter. | Kept. |

The restored draws and demands were run on 20,000 seeds, on the code before 7d2ff49 and 9113fa6. Nine failed:

| Seeds | Why | What was done |
|---|---|---|
| 507, 1277, 6201 | The first allowance for trickling history was too small: 0.2 s a block, for no more blocks than there were at the healing. All three were advancing. | The allowance above. |
| 6540, 7232, 13030 | The first rule for gaps was wrong. A peer held the *bottom* of a gap, which is of no use without its top. | The rule above. |
| 7098 | "A leader holds all that was final before" was wrong. A late ballot elected a leader of term 10 after term 11 had made blocks of term 9 final. Raft promises only what was committed in earlier terms. | The check asks in which term a block became final. |
| 4667 | **The system.** A leader whose links reordered sent the same hundreds of one-block appends again and again, and moved about 45 blocks a second. | 9113fa6 keeps appends that overtake their parents. That commit and 7d2ff49 change what every seed does, so this seed cannot confirm it. |
| 15145 | **The system, slowly.** A roll call copies one block's worth of bytes each round trip, which was 1,024 round trips with 64-byte blocks. With the production sizes it is about 16. | a50aa4c copies a quarter of the window each round trip. |

On the code after those two commits, seeds 0 to 19,999 pass. The first three rows of this last table are the second
engineer's own changes after failures, so a third checked them:

| Change | Was the old test wrong? | As strict? | Now |
|---|---|---|---|
| 777d04d: a leader must hold what was made final in *earlier terms* | Yes. It went by the term in which a block was cut. Raft promises nothing about a block that a later term committed. | **Nearly.** It dated a block by the first certificate to be completed. A late vote can complete one of an earlier term, which binds more leaders. | The earliest term of any certificate counts. |
| aede8fd: a gap may stay only if its top is past retention | Yes. A gap is filled downwards, so a peer that holds only its bottom cannot help. | Stricter than what it replaced. A block that all have lost, and none has expired, fails the run. | Kept. |
| aede8fd: 0.3 s for each block that trickles | Yes, as to a flat 30 s: the time to move a history a block at a time grows with its length. | Stricter than the rule before it, which had no deadline. **Looser than the first**, and 0.3 was fitted to three seeds, not derived. It applies only to messages of 8 KiB or less, to at most 4,000 blocks, and 15 s without progress still fails. | Kept. |
| aede8fd: swamped scenarios need only make blocks final | Yes, as to answering: overload may stall. | **No.** It also skipped the last check of their histories, which is about safety. | Their histories are checked. Only a gap that is still open is excused. |

With both mends, seeds 0 to 9,999 passed at the first try.
