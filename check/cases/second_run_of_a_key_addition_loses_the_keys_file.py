# Verdict: holds (found)
"""`member keys add --out FILE` hangs after it has written the file. The operator runs it again, and the first goes on.

Promised (B15, and add_key.rs): "no key is ever in force and lost". What happens: the second run adds the
key in the file, and says "settled". The first is then refused with key_exists, and deletes that file. With --control
the first run is killed instead.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

from cluster import KESTREL
from operator_kit import Operator, verdict

desk, file = Operator(replicas=1).open(), Path("new.key")
line = f"member keys add 1 --out {file} --profile {desk.dir}/cluster.toml --key {desk.key(0)}"
# A pause that comes too late is tried again.
for _ in range(100):
    file.unlink(missing_ok=True)
    first = subprocess.Popen([KESTREL, *line.split()], env=os.environ | {"XDG_STATE_HOME": str(desk.home / "state")})
    while not file.exists():
        assert first.poll() in (None, 0)
    first.send_signal(signal.SIGSTOP)
    is_settled = desk.attempt(line)[0] == 0
    first.send_signal(signal.SIGKILL if "--control" in sys.argv else signal.SIGCONT)
    first.wait()
    if is_settled:
        break
assert is_settled
verdict(not file.exists() and "a key was reported as settled, and its only file has been deleted")
