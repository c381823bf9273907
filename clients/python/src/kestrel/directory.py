"""Who the replicas are now. A client begins with its profile, and follows the handovers."""

import threading
from collections.abc import Callable
from contextlib import suppress

from .profile import Profile
from .v1.ledger_pb2 import GetHandoversRequest, GetHandoversResponse


class Directory:
    """Holds the newest profile for a client and its drivers."""

    def __init__(self, profile: Profile) -> None:
        self.profile = profile
        # A signal handler may ask for a receipt while its own thread holds the lock.
        self._lock = threading.RLock()

    def learn(self, ask: Callable[[GetHandoversRequest], GetHandoversResponse]) -> None:
        """Verifies and keeps all the handovers that `ask` gives. It need not be trusted."""
        while True:
            page = ask(GetHandoversRequest(epoch=self.profile.epoch))
            with self._lock:
                profile = self.profile.extended(page.handovers)
                if profile.epoch > self.profile.epoch:
                    # The directory may be read-only. The next run then learns them again.
                    with suppress(OSError):
                        profile.save_handovers()
                    self.profile = profile
            if not page.handovers or page.epoch <= profile.epoch:
                return
