# Verdict: holds (G5)
"""Any user of the operator's machine can stop `status` and `recover` with an empty file in /dev/shm.

Promised (journal/bugs/server/K5-wrong-setting-is-called-a-failing-disk.md): only a wrong setting is refused.
What happens: both commands load copies of the replicas' settings, and the check of those looks at `witness_dir` on this
machine. Its default is a name that follows from the cluster's id, in a directory that all can write to.
"""

import re
import sys
from pathlib import Path

from cluster import Cluster

cluster = Cluster(1).found()
name = re.search(r'^cluster = "(.{16})', (cluster.dir / "replica-0/replica.toml").read_text(), re.MULTILINE)[1]
stray = Path(f"/dev/shm/kestrel-{name}-0")
stray.touch(exist_ok=False)
try:
    said = {command: cluster.cli(command, "--dir", cluster.dir)[1] for command in ("status", "recover")}
finally:
    stray.unlink()
print(said)
stopped = [command for command, text in said.items() if "witness_dir" in text]
print(f"BUG: a file that no replica uses stops {' and '.join(stopped)}" if stopped else "holds")
sys.exit(bool(stopped))
