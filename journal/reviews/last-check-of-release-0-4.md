# The last check of the promises of release 0.4.0

**Summary:** Sixteen recorded runs with 2,284,652 calls showed no lost payment, no second one and no wrong data. Four runs failed: one showed a wrong error of a statement, which has since been fixed, and three were too slow for reasons given here.

The check was independent of the code. It ran on commit `1cc8814b`, built without LTO, with new seeds. Each run had three or four cores of an overloaded machine, so its times mean little. [The aimed cases](check-of-old-payments-and-tokens.md) came before it.

## `check/run`

Storms lose unsynced writes, and send details, notices and offers while an export follows. A step is one action of a fault, such as a kill or a start. *Small* is a build with `check/small-bounds.patch`.

| Seed | Run | Faults | Calls | Verdict |
|---|---|---|--:|---|
| 7101 | A storm through the upgrade from 0.3.0, its rollback and the activation, with a full table and retention | 12 rounds, 1,181 steps | 209,338 | holds |
| 7601 | The same, small | 12 rounds, 1,103 steps | 219,940 | holds |
| 7103 | A storm through the upgrade, its rollback and the activation | 8 rounds, 1,014 steps | 187,295 | holds |
| 7102 | A storm with two recoveries | 8 rounds, 901 steps | 190,305 | holds |
| 7204 | The same, small | 9 rounds, 748 steps | 138,199 | holds |
| 7201 | A storm with a full table and retention, small | 7 rounds, 391 steps | 95,404 | holds |
| 7203 | A storm with a full table, small | 9 rounds, 1,061 steps | 169,154 | holds |
| 7202 | Signatures and observers | each kind | 65,549 | holds |
| 7205 | Rotations of keys | each kind | 60,935 | holds |
| 7602 | Signatures, and links of 15 Mbit/s | each kind, until it gave up | 198,405 | no wrong answer, but **two replicas caught up too late** |

## The recorder with a packet switch

It lies outside the repository, syncs nothing and sends no details. It was written for 0.3.0, so a copy was given `--no-total` and activates rules 4. The copy no longer excuses ids that rules 2 forgot.

| Seed | Run | Faults | Calls | Verdict |
|---|---|--:|--:|---|
| 7301 | Its usual faults, with changes of the voters | 63 | 91,563 | no wrong answer, but **a stall of 6.2 s was reported** |
| 7301 | That run again | 64 | 142,374 | **one wrong error.** The longest stall was 0.7 s |
| 7302 | A signed mix with 0.3.0, and then the activation | 90 | 176,788 | holds |
| 7303 | Signed, with four voters to be spared | 44 | 113,392 | no wrong answer, but **a stall of 11.5 s was reported** |
| 7303 | The same, with only faults that can spare them | 60 | 104,580 | holds |
| 7305 | With power cycles, moves, and blocks that only the old leader keeps | 61 | 121,431 | holds |

Five repeats got their true outcome just after the floor had passed them, which the manual allows.

## The four failures

**A statement with no start can fail as too old while the floor rises.** Its period ended at 18,731, and the floor rose from 14,707 to 17,122 during the call. The gateway chooses the first retained height, and its read then meets the new floor. A search tries again in that case, and a statement does not.
A script reproduced it in 6 of 1,393 reads beside 307 rises of the floor. Nothing wrong is shown, and the next call gets the page. It has since been [fixed, and has a case](../bugs/retention/statement-while-the-floor-rises.md). Whether 0.3.0 has it was not established.

**Two emptied replicas took 124 s to catch up, where the check allows 120.** They were under 16,384 blocks behind, so each pulled all 30,000 blocks, about 67 MB, while the load went on. That is 4.5 Mbit/s each, and catching up may use a tenth to half of the configured 15.
So the setting explains the time, by arithmetic. The run was not repeated, nor compared with an earlier build.

**In the stall of 6.2 s it was the recorder that stood still.** It noted the end of no call for 5.5 s, not even by its deadline, while the log has settled payments in each of the last four of those seconds. The ledger's own gap was about 2.3 s, after its leader was killed on starved cores.

**The stall of 11.5 s came from the options of that run.** They included blackouts, which also take down the spared voters. The last replica came back after 10.6 s, and payments settled about a second later.

## Further runs

`kestrel-lab bench` checks every answer and every event against the log. None was wrong or missing in these.

| Run | Operations | Faults |
|---|--:|---|
| Seven aged replicas, with 20 million ids, offers and details | 149,559 | Six: the leader cut off, paused, killed and stopped, and two disks emptied |
| Seven replicas, signed offers with details, at 90,000 a second. They carried 50,000 | 1,794,712 | Four: the leader killed and cut off, a pause and an emptied disk |
| Three replicas, the same traffic at 80,000 a second | 3,193,227 | Three: the leader killed, cut off and stopped |
| Seven replicas, 200,000 plain transfers a second | 10,000,000 | Five: the leader killed, paused, cut off and stopped, and an emptied disk |

The last two loads are above the one at which blocks keep an interval of 2 ms. The interval itself was not observed.

Three more runs on aged replicas were made before the last fixes, on `aebb9ef3`, with blackouts and three replicas down. Two had every answer. In the other, starts of over 20 s overlapped, so signed payments waited for over 45 s and 1,900 ended as unknown. The benchmark does not send those again, and 162 offers never ended, probably because their acceptances were among them.

On the final code the connectors were killed again beside a command of 0.3.0: 77 prompt copies were refused, their originals were called settled, and 89,330 new rows were each paid once. An observer's 1,440 answers from a damaged outline, and the returns of 60 old payments, were right too.

No run had a real power cut, a real HSM or more than one machine. The connector and the archive's lookups are not part of the storms.
