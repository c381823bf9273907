# Verdict: holds (found)
"""The SSH session of a `kestrel transfer` drops while it waits. The user repeats it while the first still waits.

Promised (docs/integrating.md): if a transfer "loses its terminal", "an equal command sends nothing". What happens: the
first ignores the hangup and keeps its record locked, so the repeat counts as another payment. The control kills it.
"""

import contextlib
import os
import signal
import subprocess
import threading

from cluster import KESTREL, PATIENCE_S
from desk import PATIENT
from known_kit import IS_CONTROL, Site, SlowPath, until, verdict

site, resumed = Site(replicas=1).open(), threading.Event()
command = f"transfer --from 101 --to 201 --amount 700 --reference invoice-17 {PATIENT}"
path = SlowPath(site, back=lambda _: site.received(201) and resumed.wait())
session, terminal = os.openpty()
first = subprocess.Popen(
    [KESTREL, *command.split(), "--profile", path.profile, "--key", site.key(1)],
    env=os.environ | {"XDG_STATE_HOME": str(site.home / "state")},
    stdout=terminal,
    stderr=terminal,
)
until("the payment", lambda: site.received(201))
os.close(session)
first.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGHUP)
with contextlib.suppress(subprocess.TimeoutExpired):
    first.wait(3)
site.attempt(command, 1)
resumed.set()
first.wait(2 * PATIENCE_S)
verdict((paid := site.received(201)) != 700 and f"a command that lost its terminal and its repeat have paid {paid}")
