# A peer that had moved to another host accused a sound replica

**Status:** fixed. [The rule of doubt](../../decisions/doubt.md) uses no uptimes.

## How it showed

An independent test of the fixes to time moved peers to hosts with longer uptimes. A stopped replica then gave up its trust, and four replicas that reached only a moved one ignored it.

## Cause

[An uptime counts as evidence](restores-that-no-peer-can-tell.md) of lost time, and another host's proves nothing.

## Fix

A replica remembers the peer's wall clock at their last meeting. If the new uptime is longer than the time that this clock has run since, the host booted before that meeting, and so the peer has moved.
Only the age of the peer's process counts then. A wall clock never adds to the evidence, so a wrong one still restarts nobody. Heartbeats have carried both values since 0.2.0, and no message has changed.

## What was tried or ruled out

| Option | Outcome |
|---|---|
| Bits of the machine's id in the clock's series | Not built. Containers and cloned images have no id or share one, and the series of 0.2.0 is random. |
| Only the age of the process counts | Not built. A peer whose process has restarted since its reboot could no longer tell. |
| A peer that seems to have moved gives no evidence | Not built. A reboot that sets the wall clock back looks the same. |
| An accused replica takes the handovers of peers that do not accuse it | Built and withdrawn. We feared that it could never enter a later epoch, from which no heartbeat comes. But the links learn the handovers too, and pass them on after a second. |

## Test

`moved_peer_restarts_a_sound_replica.py`, `moved_peer_restarts_a_stopped_replica.py`, `moved_hub_is_ignored_for_good.py` and `a_move_is_told_from_a_reboot`.

## Cost

A peer whose reboot sets its wall clock back by more than it was down shows only the age of its process.

A moved peer still accuses in two cases, which restart a replica only if it has no witness: the new host's wall clock is ahead by as much as its uptime is too long,
or the old process was still heard after the new one had started. The first looks just like lost time and a reboot.

## What a test of the fix found

**It gave up evidence of a restore.** Three peers whose reboots had set their wall clocks back by 3 s, and whose processes had just restarted, passed for peers that had moved. A payment was lost, as it is on 0.2.0, which uses no uptimes.
An uptime that exceeds the wall clock's time by at most a minute now counts up to that time: `reboots_that_set_clocks_back_lose_a_payment.py`.
A clock that went back further still passes for a move, and `a_peer_whose_reboot_reset_its_wall_clock_tells_as_soon_as_it_has_started` is expected to fail.

Undoing the fix would close that gap, which takes a restore and a reboot, a wrong clock and a young process at every peer in touch. The fix was kept, since without it a late message alone can cost a sound replica its trust.

**A move from a host whose wall clock was behind still accuses.** `move_from_a_host_with_a_slow_clock_stalls.py` is expected to fail. Measuring from this machine's wall clock would end that stall, but would give up more evidence, so it was not attempted.

Counting that minute has a cost too. A move to a host that booted 30 s before, and whose clock is 3 s ahead, now accuses: `move_to_a_new_host_with_a_fast_clock_stalls.py` is expected to fail.
