# How a replica notices that its memory has gone back

**Status:** partly replaced by [one rule of doubt](doubt.md).

**Summary:** A gateway recognises a batch by its bytes. Peers greet a replica with what they remember of its heartbeats and its clock, and a process that has forgotten either restarts by itself as untrusted.

## The problem

A virtual machine that is restored from a snapshot keeps its incarnation, its boot marker and its trust, and has forgotten all that it did since. Two faults followed.

- Under QEMU, with the six other replicas up, a restored gateway gave a new batch an old ticket, found that ticket in a final block, and acknowledged a payment that was never made.
- With the three other holders of a payment down, the restored replica made a majority with the three that had missed it.

The second was [listed as undetectable](../bugs/recovery/undetectable-losses.md), because a run in which the process merely restarted looked the same. That was wrong: the two runs differ in elapsed time.

## What was chosen

| Check | Catches | Cost |
|---|---|---|
| A final parcel must hold the bytes that were sent under its ticket | a reused ticket | one comparison of each batch at its own gateway |
| The gateway skips up to a million numbers before a read's barrier, by the clock's nanoseconds | a reused barrier, which has no bytes | up to three more bytes for a ticket in a block |
| A greeting repeats the receiver's last heartbeat, which must be among the 4,096 that it remembers sending | any restore that a peer has heard, however short | the greeting, about 40 bytes a heartbeat by its fields' sizes |
| A greeting gives a lower bound on the receiver's raw clock | a restore that no peer in touch has heard, and one after which the process restarted | a pause of over 0.5 s counts as a reboot |
| VMClock's generation counter is read before each round of events, and is part of the boot id | every restore, where the hypervisor has one | one `pread` a round on such machines |

After 0.5 s of silence, and on a new link, every message carries the greeting, and the peer's blocks and votes are held back until it has repeated a later heartbeat. That costs a round trip and up to two heartbeats.
After a mere silence it costs nothing, if the peer's own clock is seen to be on time.
The process restarts by `exec`, under the same process id. The costs are counted from the code, and were not benchmarked.

Each check was taken out in turn (`check/planted/memory`), under the simulator's `restored-memory` seeds:

| Bug | Seeds that fail, of 120 |
|---|--:|
| none | 0 |
| `answers-by-ticket` | 6 |
| `predictable-barriers` | 1 |
| `forgotten-heartbeat-passes` | 6 |
| `lost-time-passes` | 15 |
| `restart-forgets-clocks` | 18 |
| `generation-counter-ignored` | 21 |
| `greeting-only-in-heartbeats` | 1 |
| `nothing-is-held-back` | 3 |
| `leader-keeps-its-blocks` | 12 |

The bugs were switched on in one build, and the counts move with any change to the protocol.

## Options that lost

- **Checking in heartbeats alone, and exiting with 78,** as a first trial did. A restored leader's blocks reach its peers before their heartbeats reach it, and nothing restarts a replica after that exit code.
- **A greeting in the TLS handshake.** A connection that has carried nothing since the snapshot survives the restore, and the simulator runs no handshakes. So the greeting is part of the protocol, and the server only reports new links.
- **Dropping a challenged peer's messages.** On starved machines every burst follows a silence, so nothing would pass. Holding them back only delays them.
- **Judging a peer's clock by when its messages arrive.** A delay looks like lost time. A bound that the peer checks against its own clock errs only the other way, so no stall can cause a restart.
- **Restarting on one accusation.** One clock that jumps ahead would restart the six others. **Restarting only when all peers accuse** lets two machines that were restored together cover for each other. A majority's clocks decide.
- **`CLOCK_MONOTONIC`,** which a time service may slew by several percent, and **the process's own clock,** which starts again just when the three absent peers do.
- **Random bytes in each barrier.** The generators of the process and of the kernel go back with the memory.
- **The ACPI generation id.** Linux gives a process no way to read it at the moment of need.

## Wrong guesses

- A restart seemed to be enough. The simulator's first run showed that a restored leader cuts new blocks under the terms and heights of those that it has forgotten, before it hears from anyone.
  Logs are compared by term and height alone, so it now withdraws its own blocks that are not final.
- It seemed acceptable to drop those blocks for good, and to count a paused leader as a stale disk. [A review](../reviews/review-of-memory-and-time.md) then lost a payment with one pause and a minority of old disks.
  Now the leader answers no other roll call until its own has copied the best log. If that log is a prefix of the withdrawn blocks, byte for byte, nobody holds a rival, and it takes them back. So does a vouch.
  The model checker does not cover this rule.
- Withdrawing at the halt seemed to be enough. A leader that was restarted or rebooted first kept its blocks, so [it now doubts them at every start](../bugs/recovery/restored-leader-keeps-rivals.md) instead.
- Holding messages back after every silence seemed harmless. On seven starved machines the longest stall of 32 seeds rose to 61 s, where the test allows 15. It fell to 15.2 s once a greeting that arrives
  in time released them, and within the limit once the silence that is challenged grew with the other timeouts.
- `rustix` reads clocks from the vDSO, past `LD_PRELOAD`. The first run of `restored_clock_loses_payment.py` therefore lost its payment. The raw clock is read through libc.
- `restored_memory_loses_payment.py` copies files, and leaves the clocks alone. It holds only because the boot id now includes the inode of the marker's directory, which guards against copies and not against snapshots.
  `restored_clock_loses_payment.py` overwrites the files in place, and turns the clocks back.

## What else assumes that memory moves forward

| State | After a restore |
|---|---|
| Tickets of batches, barriers of reads | Fixed, as above. |
| A recovery's barrier, and the numbers of its rounds | Answers to a round are held back like votes. Trust also takes heartbeats, each of which has a greeting. |
| Read surveys (`recency`) | They rest on heartbeats, which are checked first. A cut-off machine honours a revoked key for ten more seconds by its own clock. |
| Terms, ballots, votes and the ids of blocks | No peer counts them before the check. |
| Incarnations, and the entropy behind salts and the log's nonce | A restart after a restore could draw what an earlier one drew. The time of the draw is now mixed in. |
| A block's salt | It repeats only in the blocks that a restored leader drops. |
| Challenges for incarnations | A repeated count can make the process believe an earlier incarnation of a peer, until the present one speaks. |
| The transport's numbers and the uplink's marks | They belong to one link or one incarnation, and end with it. |
| TLS and QUIC nonces | A restored process may encrypt a few new records under used nonces before its old connections break. This is a stated limit. |
| Offsets in the log and the history, if the disk did not go back | The guest's file system is corrupt too. It counts as a damaged disk, and the runbook says to rebuild it. The simulator does not model it. |
| The challenge by which `kestrel open` is accepted once | A restored process could accept a recorded command again, until it restarts. |
| A client's sequence numbers | A restored client uses them again. Another payment is told `conflict`, but an equal one is taken for a retry ([W3](../bugs/clients/W3-two-holders.md)). |

The simulator cannot copy a process. It takes a snapshot by running the same seed again up to that moment. `check/machines` has two cases for real QEMU machines. QEMU 7.2 has no VMClock, so that check has only met a file that stands in for the device.

## On real machines

Both cases held on the release build of `5ed294cf`, under QEMU 7.2.22 with Debian's kernel 6.1.197. The host's load was 120 to 140 on 32 cores.

| Case | Verdict | What happened |
|---|---|---|
| `restored_gateway_invents_a_payment.py` | holds | The restored gateway answered `settled`, and the 777 did move. The replica restarted once for the snapshot's pause, and once after the restore, because a later process of its own had run. |
| `restored_machine_loses_a_payment.py`, first run | none | The guest's kernel crashed on a corrupt list just after the restore, before the replica had met a peer. The case failed while waiting for all seven to be ready. |
| The same, second run | holds | The replica found that its clock had lost 3.4 s, and restarted as untrusted. No leader was elected until the three holders returned. Then all seven showed the payment. |

The first run was also set up wrongly, which is why it was repeated. Its temporary directory was on the tmpfs of the boot markers, so every restart outside the guest counted as a reboot, and the case could not have shown the loss.
The second had its data on a disk, and the case was unchanged. The gateway's case ran on that tmpfs too, but it restarts no replica outside the guest.

We suspect QEMU for the crash, and have not proved it. Its emulator has had a bug by which a live snapshot misses pages that were written meanwhile. Nothing was done about that, so the case may again end with no verdict.

In the gateway's case the peers gave the restore away, so this run says nothing of the comparison of a batch's bytes. The simulator's `answers-by-ticket` covers that.
