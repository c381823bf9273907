# Verdict: holds (H12)
"""A machine boots with its clock three years ahead, until its time service corrects it. Its replica stays down.

Promised (docs/guarantees.md): "A wrong or jumping wall clock | three | nothing while four right ones are in touch".

What happens: the start holds its own certificate against that clock, and exits with 78. deploy/kestrel.service neither
waits for the time to be set nor retries after 78. The message advises new certificates, which do not help.
"""

import re
import sys
from pathlib import Path

from cluster import Cluster

cluster = Cluster(replicas=3).found()
cluster.stop(2)
cluster.reboot(2)
cluster.start(2, skew_s=3 * 365 * 86400)
[code] = cluster.exits(2, seconds=30)
print(code, cluster.last_words(2))
is_final = (
    str(code) in re.search(r"RestartPreventExitStatus=(.*)", Path("deploy/kestrel.service").read_text())[1].split()
)
print("BUG: systemd will not start it again" if is_final else "holds")
sys.exit(is_final)
