"""What a client knows of its ledger, so that it notices when that has lost final blocks.

Replicas give checked tokens, which hold part of a header's hash above its height. A session read
presents the newest, and fails on a ledger that lacks that header. A recovery is announced by a new
timeline, and voids the token.

A replica's tokens are of one ledger for as long as it serves on one stream. When that ends, a
higher token may be of a fork. So the token of that moment is set aside, and the next session read
presents it too.
"""

import threading
import warnings

from . import errors

HEIGHT_BITS, HASH_BITS, CHECKED_TAG = 40, 21, 0b010
# Each costs the next session read a round trip. Beyond this, a new one takes the place of the last.
SET_ASIDE_MAX = 64


def height_of(token: int) -> int:
    """The height that a plain or a checked token names."""
    height = token % (1 << HEIGHT_BITS)
    return height if height and token >> (HEIGHT_BITS + HASH_BITS) == CHECKED_TAG else token


def is_past_retention(error: errors.Invalid) -> bool:
    """Whether a replica has refused a checked token because it no longer has that header."""
    return "the token's block is past retention" in str(error)


def warn_unchecked(token: int) -> None:
    warnings.warn(
        f"block {height_of(token)}, which this client has seen, is past retention, so nothing "
        "shows that the ledger still has it. Compare the balances with your own records",
        errors.UncheckedToken,
        stacklevel=4,
    )


class Continuity:
    """The latest timeline that a client has met, and its highest checked token there."""

    def __init__(self) -> None:
        self.timeline, self._checked, self._is_forked = 0, 0, False
        # The timelines that it knows to have ended. Their names do not say which is the later.
        self.ended = set[int]()
        # The replicas that serve on an open stream, and tokens that a higher one may not include.
        self._serving, self._set_aside = set[int](), list[int]()
        # A signal handler may read while its own thread holds the lock.
        self._lock = threading.RLock()

    def enter(self, timeline: int) -> None:
        """Moves on to a new timeline. One that has ended and still serves is another ledger."""
        with self._lock:
            if timeline != self.timeline and timeline not in self.ended:
                self.ended.add(self.timeline)
                self.timeline, self._checked, self._is_forked = timeline, 0, False
                self._set_aside = []

    def note_serving(self, replica: int, is_serving: bool) -> None:
        """Notes whether `replica` serves on an open stream."""
        with self._lock:
            if is_serving:
                self._serving.add(replica)
            elif replica in self._serving:
                self._serving.discard(replica)
                if self._checked and self._checked not in self._set_aside:
                    self._set_aside[SET_ASIDE_MAX - 1 :] = [self._checked]

    def set_aside(self) -> list[int]:
        with self._lock:
            return self._set_aside.copy()

    def confirm(self, token: int) -> None:
        """A replica has accepted a token since a higher one replaced it."""
        with self._lock:
            self._set_aside = [it for it in self._set_aside if it != token]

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
