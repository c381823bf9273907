# The new fault seeds of release 0.2.0

**Summary:** Of 200,000 new seeds, 12 failed. None lost a payment or gave a wrong answer.

Someone who wrote none of the code traced each failure. The seeds have no `--hardship`. `kestrel-lab sim --from SEED --seeds 1 --trace` repeats one. No product code was changed for them.

| Build | Seeds | How many |
|---|---|---|
| `61f4444f` | 2,000,000 to 2,011,999 | 12,000 |
| `5ed294cf` | 2,000,000 to 2,199,999 | 200,000 |

## The failures

| Seed | Kind | Cause | What the trace shows | How sure |
|---|---|---|---|---|
| 2045103 | Stall | Retries | 36 errands are left. One member's batches take 16 s, and the others' 0.4 s. With more time, 18 make no progress for 150 s. | The wait is measured, and the window's part inferred |
| 2045556 | Stated limit | Backlog | 1,425 errands drain steadily, and one is left at the deadline. With more time, the run passes 3 s later. | Proved |
| 2051966 | Stall | Retries | 18 errands are left. One member's batches take 19 s, and the others' under 1 s. With more time, the run passes after 174 s. | The wait is measured, and the window's part inferred |
| 2063455 | Stated limit | Backlog | 2,092 errands drain at 63 a second through gateways that hold 16 transfers, and 202 are left. With more time, the run passes 8 s later. | Proved |
| 2066065 | Stall | Retries | 7 errands are left. One member's batches take 9 s. With more time, the run passes 10 s later. | The wait is measured, and the window's part inferred |
| 2075300 | Stall | Retries | 105 errands are left. Two members' batches take 9 and 22 s, and the others' 0.4 s. With more time, 40 make no progress for 150 s. | The wait is measured, and the window's part inferred |
| 2077487 | Error of the simulator | Frozen clock | "Replica 2 gave up blocks for no reason." It had lost 2.0 s against its peers, because its raw clock stood still while it ran. | Proved |
| 2099566 | Open bug: holds end late | [H20](../bugs/consensus/H20-catch-up-counts-as-a-lead.md) | Block 525 counts none of 30 ms. The clocks had been set back 12 minutes, and the new leader had just copied a log of 522 blocks. | Inferred: all of H20's conditions hold, but the lead was not printed |
| 2142761 | Open bug: holds end late | H20 | Block 467 counts none of 191 ms. The date was 115 s ahead of the clocks, and the new leader had just pulled 450 blocks. | Inferred likewise |
| 2170230 | Stated limit | Backlog | 2,033 errands drain steadily through gateways of 2 KiB, and one is left. With more time, the run passes 3 s later. | Proved |
| 2182536 | Stated limit: holds end late | What [H19](../bugs/consensus/H19-new-peer-voids-a-pause.md) leaves | Block 439 counts 0.54 of 2.35 s. Its leader was paused for 1.04 s just after a start. Only one of the two peers that it had heard could bear that out, so after a second it forgot its own count. The oracle does not allow for that. | Inferred: the heartbeats and times match the code |
| 2192803 | Stall | A wrong vote and a partition | Nothing becomes final for 15 s. The lead stays with replicas 1 and 2, which reach replica 4 but not the other healed ones, 0 and 3. Replicas 1, 2 and 4 vote for the same block, but no certificate forms: 1 and 4 had each been made to miscompute. With more time, the run passes at 91 s. | The links and votes are traced. That one header differs is inferred |

## The causes

- **Backlog.** One client's batches drain too slowly through gateways of 2 KiB or 16 transfers. This is [the stated limit H11](../bugs/consensus/H11-leader-wakes-and-serves.md#still-open).
- **Retries.** Behind a window of 1 KiB, [a member's retries keep its own queue longer than its clients wait](../bugs/consensus/H11-retries-behind-a-narrow-window.md#why-that-was-not-enough).
  That bug was thought to be fixed. It is open again, with a test that is expected to fail.
- **Frozen clock.** The simulator paused a machine from 1.0 to 6.2 s, restarted it meanwhile, and left its raw clock standing. The replica recovered at 4.4 s, so the oracle stopped excusing it, and the clock went on losing time.
  At 11.1 s the replica withdrew its blocks above 34 and started again untrusted, as [a paused leader should](../../docs/runbooks.md#paused-and-restored-machines).
  With that check off, the check at its next start fails for the same reason: the oracle takes the machine for intact. If the oracle is told of the pause, no check of safety fails.
  The two healed replicas then wait for a vouch, which the simulated operator never gives to a paused machine. So this seed does not show the blocks being taken back. The simulator is not fixed, since that would change other seeds.

## Method

A private build also printed what the cluster owed, and each decision of admission. "With more time" means the same run in another private build, whose limits of 15 and 30 s were ten times as long.
The first three seeds also pass with the real bounds. That proves little, because another bound makes another run, and most runs of the two scenarios that stall pass anyway.
