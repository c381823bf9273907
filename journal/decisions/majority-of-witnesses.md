# A majority of witnesses

**Status:** current.

**Summary:** A replica believes a rebooted peer's reading of its clock, and takes a new boot date, only once a majority has borne that clock out. The boot date allows for drift, but not for time spent in doubt.

## The problem

[The rule of doubt](doubt.md) let one witness bear out every rebooted peer. Three machines may be restored, so that witness may be one of them, and [two lost a payment](../bugs/recovery/two-restored-machines.md).
The same rule compared boot dates within a fixed half second, so [a sound clock's drift stalled a bare majority](../bugs/recovery/drift-passes-for-lost-time.md).

## The rule, whole

A payment is lost only if a restored machine and one that was not restored count each other. So it is enough that a restored machine counts no peer outside the restored ones. It counts a peer that:

1. has a reading of its clock from before, which shows no lost time; or
2. has a new reading, and enough peers to make a majority with it have since borne out its clock: those of the first kind, or others whose wall clocks show no lost time, as its own must then; or
3. has a new reading that shows no lost time by those wall clocks, and after a second so have all such peers in touch.

Any reading that shows lost time stops all counting, until such a majority contradicts it. The second case is sound because at most a minority is restored, so one of that majority was not.

## Options

| Option | Outcome |
|---|---|
| Believe no witness that is in doubt itself | Not built. Two machines that resume together are not in doubt when they first meet. |
| Demand a majority only for the promotion | Not built. A restored pair would still move the saved boot date, after which the third case passes. |
| A majority of witnesses alone, beside the old majority of wall clocks | Built first. One wrong wall clock among three rebooted peers then needed three replicas to come back, where the guarantees say one. A test showed that. |
| **One majority of both kinds, for the promotion and the boot date** | Chosen. An acquittal already counted so, and it deletes the case of the wall clocks' majority. To mislead it, a wall clock must be behind by just the lost time. |
| Refuse an acquittal if the accuser's wall clock bears out its accusation | Not built. Both clocks of a machine come from one counter, so a real jump moves both, and one such machine would restart the other six. |
| Allow for drift from the age of the boot date | Built first, on paper. A machine that has lost 5 s would then pass after waiting in doubt for 2.5 hours. |
| **The same, leaving out time in doubt** | Chosen. The age is saved in a third frame of the clocks' file, which 0.4.0 does not read. |
| After a vouch, take every unmet peer for a witness until a majority is met | A replica that reaches one peer would stay credulous for good. So that also ends a second after the first witness. |

`crates/replica/src/memory/doubt/tests.rs` runs the real rule against every sequence of peers that are down, sound, restored alike or rebooted, for three, five and seven voters.

## What a test of the fix found

- **One restored machine was acquitted by three sound peers that had been stopped for a night,** and lost a payment. Their readings allowed for 21 s of drift, so they could tell nothing, but they counted against the accuser. Release 0.4.0 counted so too.
  A witness now counts against an accuser only if its wall clock does not show lost time either. Treating every long absence as a reboot would also do, but would widen the stall to peers that never rebooted.
  `peers_that_cannot_tell_outvote_one_that_can.py`.
- **A machine that booted with a wrong wall clock kept a wrong boot date,** so correcting that clock no longer ended the stall. One witness used to replace it. While no witness agrees with its own clock, it now saves a date on which a majority agrees. A first version took that of any two, and so let three wrong clocks stall it later. Demanding a majority then restarted a machine whose short pauses had added up beside a bare majority, since no witness could acquit it.
  `corrected_wall_clock_does_not_end_the_stall.py`.
- **Wall clocks that had been ahead made a later restore of the same length pass,** and [a payment was lost](../bugs/recovery/minority-moves-the-boot-date.md). That came of letting two peers move a date that had crept, for the short pauses.
  Only a majority moves it now. A witness whose wall clock has left it only in small steps may still acquit.

## What it costs

- With three replicas down, one rebooted peer and one wrong wall clock now stall the rest. Before, all three peers had to have rebooted. Three restored machines and a rebooted one with a right clock look just the same, so no safe rule avoids this.
- So do three that stayed up, beside one that is down and three rebooted ones with wrong wall clocks. That already took vouches for the rebooted ones, and now takes at least one more.
- The replica whose own wall clock is wrong can be in doubt too, so such a stall may take two vouches.
- A rebooted peer counts after the round trip to the third nearest peer, and not to the nearest.
- A machine that was apart from every majority can hide a restore of 1.8 s for each hour of that. Peers' readings already conceded more.

## What is left

Three restored machines, and a fourth that was paused with its clocks for at least as long, outvote the peers that accuse them, as long as none of their wall clocks has been corrected. Four sound machines beside peers whose clocks have jumped ahead hear just the same.
A peer that has kept running still exposes them by a forgotten heartbeat or vote.
