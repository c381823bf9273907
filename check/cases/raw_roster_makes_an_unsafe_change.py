# Verdict: holds (core)
"""A program sends `set_roster` itself, with changes that `kestrel roster change` refuses.

Promised (docs/guarantees.md): a minority of disks that go back costs only time. What happens: the ledger takes a roster
that drops every voter, or one that keeps the only founder as a minority. With --control only a safe one is sent.
"""

import tomllib

from core_kit import IS_CONTROL, admit, run, until, verdict
from desk import Desk

desk = Desk(replicas=1).open()
admit(desk, 7, 8, 9)
until(lambda: all(it["ready"] for it in run(desk, "roster", "show")["replicas"]), "all to be ready")
present = desk.api(0, "/v1/operator/roster", member=0)
key = tomllib.loads((desk.dir / "cluster.toml").read_text())["replica"][0]["public_key"]
entries = [{"replica": 0, "public_key": key, "peer_address": "", "client_address": ""}, *present["roster"]["replicas"]]


def send(client, listed, voters):
    replicas = [it | {"votes": it["replica"] in voters} for it in listed]
    command = {"set_roster": {"epoch": "1", "previous": present["hash"], "replicas": replicas}}
    return desk.api(0, "/v1/batches", {"client": str(client), "requests": [{"seq": "1", "admin": command}]}, 0)


unsafe = [(entries, (0, 7, 8), "as a minority of the next"), (entries[1:], (7, 8, 9), "cannot be dropped at once")]
for client, (listed, voters, why) in enumerate([] if IS_CONTROL else unsafe, 10):
    answer = send(client, listed, voters)
    if answer.get("code") != "invalid":
        verdict(f"the gateway passed on an unsafe roster: {answer}")
    assert why in answer["detail"], answer
clients = iter(range(20, 1000))
until(lambda: send(next(clients), entries, (7, 8, 9))["answers"][0]["verdict"] == "settled", "the safe change")
verdict(None)
