# Links between replicas, and the operator's way in

**Status:** current.

**Summary:** Each replica sends only on connections that it dialed, and drops what it cannot send.

These were decided by argument, not measurement.

**Each replica sends only on connections that it dialed.** One connection for a pair would halve the sockets, but two
ends that dial at once must then agree which to keep, and a restart can leave them each holding a different one. With 18
connections out of each replica, there is nothing to save.

**A link drops; it never buffers for a peer that is down.** The protocol already repeats whatever matters, because the
simulator loses messages. A queue that outlived its connection would only deliver stale heartbeats after a pause, and
cost memory for as long as a machine is dead.

**Silence ends a link, not TCP's opinion.** After a partition heals, TCP may be many seconds into its backoff, and it
never learns by itself of a peer that lost power while nothing was in flight. Both ends send something twice a second
and hang up after two seconds without. A peer that dials in cuts our own backoff short.

**The certificate names the replica, not its address.** A machine can be replaced, or reached through the delay proxy,
with no new certificate. We considered pinning the keys that sign votes instead of having an authority. But those can
never change, since receipts must stay checkable, and members' `curl` needs an ordinary certificate anyway.

**A full lobby turns out its oldest stranger.** The first design was a semaphore on handshakes. That bounds memory, but
lets anyone lock out every peer and member by holding sockets open. Evicting the oldest means that an attacker must
outrun each honest handshake, not merely wait.

**Reports ride on the keep-alives.** The console needs every replica's heights. The browser could ask all seven, but
their admin ports should stay on loopback; they could go into the protocol's pulses, but then a change to a display is a
change to the protocol. The way back on each link carried nothing, so it now carries a report as JSON, which a replica
of another release may ignore. Any one replica can show the whole cluster, half a second late.

**Vouching takes the machine, not the operator's key.** It began as a call of the public API. But a suspect replica
would check that key against the very disk whose age is in question, where a revoked key may still be in force. It now
takes a token that only the replica's owner can read.

**Changes take effect by a rolling restart.** Reloading addresses and certificates on a signal would spare a few
restarts a year, at the price of a second path that is hardly ever run. A restart has to be harmless anyway. With
`kestrel-lab bench --fault 3:rolling-restart` at 60,000/s, all seven were restarted in 25 s with no wrong or missing
answer, and no site went longer than 183 ms without one. (That machine was overloaded by others, and the run's p99 of
962 ms says little.)

**"In touch with a majority" is not "working".** The first `kestrel status` would have called a cluster healthy while
four of its disks hung: everyone pulses, and the recent waits are those of blocks that did finish. Replicas now report
how long blocks have waited with none becoming final, and both the diagnosis and the alarm use that.
