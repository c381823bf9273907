# Verdict: holds (Y5)
"""A secret is written to the log if its file is named in place of the one beside it.

Promised (docs/reference.md, Settings): "No secret is logged."

What happens: the error of the TOML parser quotes the line that it could not read, which is the whole key.
"""

import sys

from cluster import Cluster

cluster = Cluster(replicas=1)
signing_key, shown = cluster.dir / "replica-0/signing.key", []
for secret, words in (signing_key, ["start", "--config"]), (cluster.key(0), ["balance", 101, "--profile"]):
    code, said = cluster.cli(*words, secret)
    assert code != 0, said
    if secret.read_text().strip()[-32:] in said:
        shown.append(f"`kestrel {words[0]} {words[-1]}` prints {secret.name}")
print("BUG: " + ", and ".join(shown) if shown else "OK: neither secret is shown")
sys.exit(bool(shown))
