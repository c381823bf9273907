"""How long a read stays with a replica that seems silent. No IO: time is passed in, in seconds.

On a thin line, a pong waits behind the very page that is being read. Each replica that is asked
then seems to fail, and the page would be dropped half way for ever. So a read that has lost three
voters gives the next a grace, in which silence does not count. That doubles with each
further loss.
"""

import math
from dataclasses import dataclass

# This many voters may crash.
LOSSES_WITHOUT_GRACE = 3
FIRST_GRACE_S, DOUBLINGS_MAX = 12.0, 10
# The failure detector adapts to shorter silences by itself.
SLOW_READ_S = 2.0
REMEMBERED_FOR_S = 60.0


@dataclass
class RecentGrace:
    """What one kind of read has lately needed. Each page would otherwise be lost first."""

    grace_s: float = 0.0
    until: float = -math.inf


class Grace:
    """The grace of one read, over all its attempts."""

    def __init__(self, now: float, recent: RecentGrace) -> None:
        self._recent, self._losses = recent, 0
        self._least_s = recent.grace_s if now < recent.until else 0.0

    def seconds(self) -> float:
        doublings = min(self._losses - LOSSES_WITHOUT_GRACE, DOUBLINGS_MAX)
        return max(self._least_s, FIRST_GRACE_S * (1 << doublings) if doublings >= 0 else 0.0)

    def on_lost(self) -> None:
        """An attempt was given up with no word from its replica."""
        self._losses += 1

    def on_answered(self, now: float, took_s: float) -> None:
        if took_s > SLOW_READ_S and self.seconds():
            self._recent.grace_s, self._recent.until = 2 * took_s, now + REMEMBERED_FOR_S
