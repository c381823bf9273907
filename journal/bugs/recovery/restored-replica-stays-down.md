# A restored replica stayed down if the first peer that it heard had rebooted

**Status:** fixed, unless every peer that it hears within a second has rebooted.

[A review](../../reviews/review-of-memory-and-time.md) read this in the code. A machine is restored to before its replica's last recovery, so its peers know a later generation.
It should restart by itself, while a process that another has replaced must stay down. Only the peer's clock tells the two apart, and that of a rebooted peer cannot. The replica then exited with 78.

It now drops such a peer's heartbeats for up to a second, so that another peer can speak first. A link may do the same, so safety is unchanged. The cost is that a replaced process may stop a second later.
Restarting in every doubtful case was rejected, since a process that had been cut off would then take the place of its replacement.

The test is `such_a_machine_restarts_although_the_first_peer_that_it_hears_has_rebooted`.
