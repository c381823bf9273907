# Verdict: holds (found)
"""A `kestrel transfer` settles, but its answer is lost and it exits with 5. The cluster is restored from a backup that
holds the payment, and the same user repeats the command on the same machine.

Promised (docs/integrating.md): "an equal command sends nothing, and gives the options that finish the first". What
happens: it pays a second time. The control restarts the cluster in place of the restore.
"""

import threading

from desk import PATIENT
from known_kit import IS_CONTROL, Site, SlowPath, verdict
from operator_kit import Operator

desk, never = Operator(replicas=1).open(), threading.Event()
command = "transfer --from 101 --to 201 --amount 700 --reference invoice-17"
path = SlowPath(desk, back=lambda _: Site.received(desk, 201) and never.wait())
desk.run(f"{command} --profile {path.profile}", 1, exits=5)
assert desk.gained(201) == 700
desk.run("backup --out last")
if IS_CONTROL:
    desk.stop(0)
    desk.start(0)
else:
    desk.restore("last")
desk.attempt(f"{command} {PATIENT}", 1)
verdict((paid := desk.gained(201)) != 700 and f"a command of 700 and its repeat have paid {paid}")
