# Verdict: holds (K5)
"""Some wrong settings stop a replica with the code and the advice for a failing disk, or for a port that is taken.

Promised (docs/reference.md, Settings): "A mistake stops it with the key's name and the remedy", and the code is 78.
What happens: a `genesis` that names a directory, or a `data_dir` that names a file, gives 74 and the advice to delete
history. One address for two of the ports gives 75 and blames another process, so systemd tries again for ever.
"""

import sys

from cluster import Cluster

cluster = Cluster(1)
MISTAKES = {
    "genesis": cluster.home,
    "data_dir": cluster.home / "accounts.csv",
    "listen.admin": f"127.0.0.1:{cluster.client_port(0)}",
}
wrong = []
for key, value in MISTAKES.items():
    cluster.start(0, sets=[f'{key}="{value}"'])
    (code,) = cluster.exits(0, seconds=60)
    cluster.stop(0)
    print(f"{key} gives {code}: {cluster.last_words(0)}")
    if code != 78:
        wrong.append(key)
print(f"BUG: a wrong {' or '.join(wrong)} does not give 78" if wrong else "holds")
sys.exit(bool(wrong))
