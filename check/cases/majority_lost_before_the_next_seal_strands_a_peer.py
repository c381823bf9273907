# Verdict: holds (known)
"""Replica 2 is down, and the floor rises past it. Replica 0 restarts on a full disk, and hears replica 1.

Replica 1 then dies for good, before the floor's snapshot is saved. Space is freed, and replica 2 comes back.
Promised: only "without a connected majority, or under overload" may transfers stall.
What happens: replica 0 has deleted the old blocks. Replica 2 can get neither those nor a sealed snapshot, and no new
seal comes without it. With --control the disk has room.
"""

from full_disk_kit import lose_the_majority, settles
from known_kit import verdict

site = lose_the_majority(does_snapshot_fit=True)
verdict(
    not settles(site, 90) and "nothing has settled for 90 s, although two replicas of three are connected and have room"
)
