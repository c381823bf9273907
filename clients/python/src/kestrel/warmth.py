"""How a busy client keeps TCP's windows open on its spare connection. No IO: time is passed in.

This is option J of `Submit` in ledger.proto.
"""

# A little less than TCP sends in its first round trip.
FIRST_FLIGHT_BYTES = 12 << 10
PADDING_BYTES_MAX = 64 << 10
# CUBIC forgets half of a window that goes unused for a round trip and 200 ms.
PERIOD_S = 0.18
# The part of a round trip's load that a ping carries.
SHARE = 0.25


class Warmth:
    """Measures the client's load, one period at a time."""

    def __init__(self, now: float) -> None:
        self._since, self._sent_bytes, self._padding_bytes = now, 0, 0

    def sent(self, now: float, size_bytes: int, round_trip_s: float) -> int:
        """A message has left. Says how much padding is due at a spare with this round trip."""
        self._sent_bytes += size_bytes
        if now < self._since + PERIOD_S:
            return 0
        wanted = int(SHARE * self._sent_bytes * round_trip_s / (now - self._since))
        # Each ping must fit the window that the last has opened.
        room = min(max(2 * self._padding_bytes, FIRST_FLIGHT_BYTES), PADDING_BYTES_MAX)
        self._padding_bytes = min(wanted, room) if wanted >= FIRST_FLIGHT_BYTES else 0
        self._since, self._sent_bytes = now, 0
        return self._padding_bytes
