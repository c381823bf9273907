# Verdict: holds (guards)
"""A program sends a `set_roster` that skips an epoch by a slip.

P29: a request gets a final answer or a retryable error, and `stalled` says that the replica cannot serve. Release 0.2.0
refuses this roster at once. What happens: every gateway of a healthy cluster says `stalled` for ever, so the client
tries until its deadline and ends with an unknown outcome. With --control the roster's slip is in `previous`.
"""

import tomllib

from kestrel import Client, Profile, Unknown
from kestrel.v1 import operation_pb2 as op
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
voters = tomllib.loads((site.dir / "cluster.toml").read_text())["replica"]
replicas = [{"replica": i, "public_key": bytes.fromhex(it["public_key"]), "votes": True} for i, it in enumerate(voters)]
previous = bytes(range(32)) if IS_CONTROL else bytes.fromhex(site.api(0, "/v1/operator/roster", member=0)["hash"])
roster = {"epoch": 1 if IS_CONTROL else 2, "previous": previous, "replicas": replicas}
with Client(Profile.load(site.dir / "cluster.toml"), site.key(0).read_text(), 20) as operator:
    try:
        assert operator.submit(9, 1, op.Admin(set_roster=roster)).refusal
    except Unknown as error:
        verdict(f"a healthy cluster gives no answer: {error}")
verdict()
