"""What a client knows of its ledger, so that it notices when that has lost final blocks.

Replicas give checked tokens, which hold part of a header's hash above its height. A session read
presents the newest, and fails on a ledger that lacks that header. A recovery is announced by a new
timeline, and voids the token.
"""

import threading

HEIGHT_BITS, HASH_BITS, CHECKED_TAG = 40, 21, 0b010


def height_of(token: int) -> int:
    """The height that a plain or a checked token names."""
    height = token % (1 << HEIGHT_BITS)
    return height if height and token >> (HEIGHT_BITS + HASH_BITS) == CHECKED_TAG else token


class Continuity:
    """The latest timeline that a client has met, and its highest checked token there."""

    def __init__(self) -> None:
        self.timeline, self._checked, self._is_forked = 0, 0, False
        # The timelines that it knows to have ended. Their names do not say which is the later.
        self.ended = set[int]()
        # A signal handler may read while its own thread holds the lock.
        self._lock = threading.RLock()

    def enter(self, timeline: int) -> None:
        """Moves on to a new timeline. One that has ended and still serves is another ledger."""
        with self._lock:
            if timeline != self.timeline and timeline not in self.ended:
                self.ended.add(self.timeline)
                self.timeline, self._checked, self._is_forked = timeline, 0, False

    def observe(self, timeline: int, token: int) -> None:
        """Takes a checked token that was given in `timeline`."""
        with self._lock:
            if timeline == self.timeline and not self._is_forked:
                self._checked = max(self._checked, token, key=height_of)

    def token(self, height: int) -> int:
        """The best token that reaches `height`."""
        with self._lock:
            covers = self._is_forked or height_of(self._checked) >= height
            return self._checked if covers else height

    def note_fork(self, timeline: int, token: int) -> bool:
        """A replica lacks the block of a token of `timeline`. False if a recovery explains that.

        Otherwise the token is kept, so that the fork stays visible.
        """
        with self._lock:
            if timeline == self.timeline:
                self._checked, self._is_forked = token, True
            return timeline == self.timeline
