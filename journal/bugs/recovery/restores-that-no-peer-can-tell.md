# A restored machine that no peer can tell loses a payment, or hides it from a read

**Status:** stated limit. [The rule of doubt](../../decisions/doubt.md) ends every case that left evidence, and the guarantees list the rest.

## How it showed

The audit of the known issues listed it, and `restored-memory` seed 1005770 showed the stale read. A machine R signs a payment with three others, A, B and C. It is restored with its memory to before that,
has no generation counter, and makes a majority with D, E and F, which missed the payment. None of those has had a heartbeat that R has forgotten, and one of these is true:

1. R has lost less time than a message may take.
2. D, E and F have no reading of R's clock, because they have rebooted since they last met it.
3. Their clocks have lost as much.
4. The hypervisor has moved R's clock on.

## What is fixed

**A replica that had heard of the payment's certificate still counted as current,** since the shortest majority of logs lacked it. Seeds 34 and 59 showed this once other salts had moved them.
No survey now ends below the newest known certificate. That helps whenever a holder has been heard, as waiting for five would, and it waits for no slow replica. A holder's heartbeat can still come too late.
The test is `a_replica_is_not_current_below_a_certificate_that_it_knows`. An observer's linearizable read may wait for one more block that is certified already. That was not measured.

**Three rebooted peers outvoted one that could tell.** They read R's clock afresh, and then agreed with it. A peer that R first met after a reboot within a second before the accusation, or since, now abstains.
The test is `rebooted_peers_do_not_outvote_one_that_can_tell`. If a clock jumps ahead within that second, a sound replica may restart for want of witnesses.

**Peers that had all rebooted could not tell.** A greeting holds a lower bound on R's clock, and the peer's next boot comes after it was sent. That bound and the peer's new uptime therefore add up to another bound,
which no delay can raise. If the new reading is above the old one, only the difference counts, since a peer that has merely lost its boot marker keeps its clock.
R drops the messages of a peer that accuses it in this way. It goes on once any peer that does not abstain agrees with its clock. If none does for 100 heartbeats in which R could have made a majority, it restarts as after a pause.
No message and no file changed, so peers of 0.2.0 give the same evidence. That was not run.

The tests are `a_restored_machine_makes_no_majority_with_peers_that_have_all_rebooted`, its sound twin, and `rebooted_peers_overlook_lost_time.py`. `restored-memory` seed 34 diverged once the simulator restored machines beside rebooted peers, and passes with this fix.

- **Cost.** A peer that has moved to another host shows that host's uptime, which [at first accused sound replicas](moved-peer-accuses.md).
  A paused machine that used to go unnoticed among rebooted peers now restarts too.
- **Rejected without a trial.** Counting from when the old boot was last heard accuses a stopped process whose messages waited in a socket: see `a_heartbeat_that_waited_out_its_senders_reboot_accuses_nobody`.
  Using the ordinary doubt would let one moved replica restart three sound ones.
- **Left.** The peers rebooted before the snapshot, or after about as long as R lost. One that cannot tell met R over a second before one that can.

**A restart of R's process forgot those readings.** The server now saves them once a second, in a file of their own beside the boot marker, which 0.2.0 ignores. It saves none while R is accused, so that a restart does not end the accusation.
The test is `restarted_process_overlooks_lost_time.py`. The simulator does not save them.

- **Cost.** One small write to memory each second, and no sync. A machine that was paused while its process was down, and then meets only rebooted peers, now counts as rebooted too.
- **Left.** The saved readings are up to a second old, and hide as much lost time.

## The attempt that failed

For case 2, R dropped all messages of a peer whose clock had begun a new series, until some peer with an older reading had answered a challenge. These two tests differ only in whether R was restored:

| Test | As it was | With abstention |
|---|---|---|
| `a_restored_machine_makes_no_majority_with_peers_that_have_all_rebooted` | loses the block | holds |
| `a_sound_replica_makes_a_majority_with_peers_that_have_all_rebooted` | serves | stalls for all of the test's 10 s |

The stall has no end until one of A, B and C returns. So after three ordinary reboots and three crashes, four sound replicas would need an operator, on hardware that cannot be restored at all.
That breaks the promise that any three may crash, and closes one case of four. The change was not kept. Keeping the readings on disk does not help, because each is paired with the reader's own clock, which a reboot resets.

## Why no protocol can keep both promises

Assume that messages may be late or lost, that any three replicas may crash, and that a replica acts only on its memory, its disk, its clocks and its messages. Take two runs that agree up to the snapshot.

- **The lossy run.** D, E and F are cut off. R, A, B and C acknowledge a payment. A, B and C crash, and all messages since the snapshot are lost. R is restored, and meets D, E and F.
- **Its twin.** A, B and C crash at the moment of the snapshot, and no payment is made. Nothing is restored. R meets D, E and F.

In both, R holds the snapshot's memory and disk, and D, E and F have heard nothing from the other four since the snapshot. Only clocks can differ, and each case has a twin in which they do not:

| Case | In the twin |
|---|---|
| 1 | R's machine stands still for the time that it lost, as in a live migration. That is a tolerated pause. |
| 2 | R's wall clock is wrong by the lost time, which is tolerated. No peer has an earlier reading of its raw clock. Their new raw clocks tell only how long ago they booted, which can be any short time before the meeting. |
| 3 | Less time passes, and the four clocks show it. |
| 4 | R's process is stopped for the lost time, while its clock runs. |

The twin has three crashes and four sound, connected replicas, so it must settle transfers and answer reads. The four have the same inputs in the lossy run, so they do the same there, without the payment.
For a read alone, A, B and C need only be slow.

The argument is weakest for case 2. Peers that recovered after the snapshot needed A, B and C for that, so the twin must keep those alive until then, and cut R off instead.
Their clocks then bound the time since the snapshot from below, but only if the snapshot came before their reboots. If it came after, the twin is exact but for wall clocks.
Wall clocks could expose a long restore there, until R's is set again. The price would be that one wrong wall clock stalls a bare majority.

Only evidence from outside the machine breaks the symmetry: a generation counter, or a member's checked token.

## Test

These are expected to fail: `a_restored_machine_that_no_peer_can_tell_makes_no_majority`, `a_restored_machine_does_not_count_as_current`, `a_leader_that_loses_a_moment_makes_no_second_block_final`
and `a_restored_machine_makes_no_majority_with_peers_that_rebooted_before_its_snapshot`. So are two seeds in `crates/sim/tests/failing/seeds.txt`.
In one of them, 293, the restored process dies before its peers can show it a forgotten heartbeat. The proof does not cover that, since those peers do know something.

## A second reading

Cases 1, 3 and 4 were found sound. Case 2 is proved only if the peers rebooted before the snapshot. Otherwise a fix was left to try, and has since been made: a peer's new uptime is evidence if it exceeds the time since its old boot was last heard.
The proof also omits two causes: that the restored machine had itself rebooted, and that a peer could keep no boot marker.

## A third reading

Case 4 is sound. The proof claims too much in the other three. None of the fixes below has been attempted.

- **Case 1** is proved for half a second, and for what delays and drift can hide. A longer pause is no twin, since the guarantees let it stall a bare majority.
  So the 3 s that starved replicas add, and the 4 s of a peer whose clock has gained, are choices in favour of availability. The evidence exists there.
- **Case 2** has the wrong twin. R's wall clock agreed with its peers' when they last met, and has not stepped since, so it cannot be the wrong one. In the right twin, D, E and F come back with wall clocks that are ahead by the lost time.
  Three wrong clocks are tolerated, so the conclusion stands while R's wall clock is not corrected.
- **A correction of R's wall clock does not end the evidence,** as the proof says, but adds to it: R sees that step against its raw clock. The twin then needs four wrong wall clocks.
  R could take four that agree as an accusation, unless it has a witness. That would narrow case 2 and not close it, because R can make its majority before the correction.
- **Case 3** likewise holds only while at most three of the four wall clocks show the lost time.

`restored-memory` seeds 125, 210, 214 and 266 fail too, both before and after the readings were saved. They are listed in `crates/sim/tests/failing/seeds.txt`. Seeds 125, 214 and 266 lose 10, 3 and 275 ms.
In seed 210 the restored process dies at once, and two of its peers reboot. Their traces have not been read further.
