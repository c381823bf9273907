# Verdict: fails (known)
"""Replica 2 is down, and the floor rises past it. Replica 0 restarts on a disk that has no room for a snapshot.

So it deletes the old blocks. Replica 1 then dies for good, before replica 0 has saved the floor's snapshot. Space is
freed, and replica 2 comes back.
Promised: only "without a connected majority, or under overload" may transfers stall.
What happens: replica 2 can get neither the blocks nor a sealed snapshot, and no new seal comes without it.
With --control the disk has room.
"""

from full_disk_kit import lose_the_majority, settles
from known_kit import verdict

site = lose_the_majority(does_snapshot_fit=False)
verdict(
    not settles(site, 30) and "nothing has settled for 30 s, although two replicas of three are connected and have room"
)
