"""How long a large message may take to leave, if the client's own line seems thin. No IO.

A gateway owes no keep-alive until a whole message has come. On a thin line each one would therefore
seem silent, and the batch would go to the next over the same line, for ever. So a client that has
left several in a row with no reply suspects its line, and allows for the size of its messages. That
doubles with each further departure.
"""

import math

# This many replicas may crash.
DEPARTURES_MIN = 3
# The rate that is first assumed. The budget of departures already allows for a second's worth.
BYTES_PER_SECOND = 8_000
FIRST_ALLOWANCE_MAX_S, DOUBLINGS_MAX = 12, 4
# A silence that was allowed for and lasted this long bears the suspicion out.
SLOW_UPLOAD_S = 0.25
REMEMBERED_FOR_S = 60.0


class Line:
    def __init__(self) -> None:
        self._departures, self._slow_at = 0, -math.inf
        # The longest of the silences that have borne the suspicion out.
        self._slowest_s = 0.0

    def seems_thin(self) -> bool:
        return self._departures >= DEPARTURES_MIN

    def allowance_s(self, size_bytes: int) -> float:
        """The silence that a message of this size explains."""
        if not self.seems_thin():
            return 0.0
        # Earlier copies may still take half of the line.
        first_s = min(2 * (size_bytes // BYTES_PER_SECOND), FIRST_ALLOWANCE_MAX_S)
        timed_s = 3 * self._slowest_s if first_s and self._slowest_s else first_s
        return timed_s * (1 << min(self._departures - DEPARTURES_MIN, DOUBLINGS_MAX))

    def on_departure(self) -> None:
        self._departures += 1

    def on_silence_ended(self, now: float, silence_s: float, allowance_s: float) -> None:
        if SLOW_UPLOAD_S <= silence_s < allowance_s:
            self._slow_at, self._slowest_s = now, max(self._slowest_s, silence_s)

    def on_reply(self, now: float) -> None:
        if self._slow_at + REMEMBERED_FOR_S <= now:
            self._departures, self._slowest_s = 0, 0.0
        self._departures = min(self._departures, DEPARTURES_MIN)
