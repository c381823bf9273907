# Verdict: holds (connector)
"""A bank runs two connectors at two sites of `kestrel dev --wan`, so each has its own gateway. Nothing fails. Its hub
reads offers at one, and accepts each at once through the other, with the manual's pacs.002. It also returns, through
one, what it has just accepted through the other. Last, two payers' open offers have one TxId, and it answers the newer.

Promised (docs/connector.md): "The connector keeps no state, so ... run several for one member." 422 means "Correct it",
and only 503 means "Send the same bytes again". docs/files.md: an id that two payers have used needs the payer's name.
What happens: the connector looks the payment up at its own gateway with its own session's token, which knows nothing
of what the other connector has shown. It answers 422, "this member was made no offer", so the payment expires. Where
another bank has used the TxId, that bank's offer is accepted instead. With --control one connector does all.
"""

import atexit
import os
import subprocess
import tempfile
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

from cluster import KESTREL
from files_kit import CONTROL, now, pacs_002, tag, verdict
from hub_kit import Hub, hub_at, payment

os.chdir(home := Path((scratch := tempfile.TemporaryDirectory()).name))
dev = subprocess.Popen([KESTREL, "dev", "--wan", "--json"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
atexit.register(lambda: (dev.terminate(), dev.wait()))
dev.stdout.readline()
ledger = SimpleNamespace(dir=home / "kestrel-dev", key=lambda member: home / f"kestrel-dev/keys/member-{member}.key")
payers, sites = {it: Hub(ledger, it) for it in (1, 3)}, [hub_at(ledger, 2, replica) for replica in (0, 3, 6)]
pairs = [(one, one if CONTROL else other) for one in sites for other in sites if one is not other] * 3
answers, returns, strays, sender = Counter(), Counter(), 0, ThreadPoolExecutor(1)


def offer(reader: Hub, payer: int, id: str, reference: str) -> None:
    """Returns as soon as the reader has been shown the offer."""
    with reader.open("cursor=now") as stream:
        made = payment("offer", id, "1.00", payer * 100 + 1, 201, reference=reference, lifetime_ms=600_000)
        sender.submit(payers[payer].post, made, quiet=True)
        assert any(reference.encode() in line for line in stream)


def accept(hub: Hub, names: str) -> tuple[int, str, str]:
    return hub.post(pacs_002(uuid.uuid4().hex, [names + tag("TxSts", "ACCP")]), quiet=True)


for nth, (reader, other) in enumerate(pairs):
    offer(reader, 1, uetr := str(uuid.uuid4()), f"FIRST-{nth}")
    code, _, said = accept(other, tag("OrgnlUETR", uetr))
    answers[code] += 1
    code == 200 or answers[code] > 1 or print(f"An acceptance gets {code}: {said}")

    offer(reader, 1, uetr := str(uuid.uuid4()), f"SECOND-{nth}")
    assert accept(reader, tag("OrgnlUETR", uetr))[1] == "settled"
    back = {"type": "return", "id": f"R-{nth}", "instructed": now(), "payment": uetr, "payer": 1}
    returns[other.post(back | {"amount": "1.00", "currency": "EUR"}, quiet=True)[0]] += 1

    offer(other, 1, f"{nth:06}", f"OLDER-{nth}")
    offer(reader, 3, f"{nth:06}", f"NEWER-{nth}")
    accept(other, tag("OrgnlTxId", f"{nth:06}"))
    strays += payers[1].post({"type": "status", "id": f"{nth:06}", "payer": 1}, quiet=True)[1] == "settled"

print(f"Acceptances: {dict(answers)}. Returns: {dict(returns)}.")
refused = [sum(count for code, count in it.items() if code not in (200, 503)) for it in (answers, returns)]
verdict(
    refused[0] and f"{refused[0]} of {len(pairs)} acceptances of offers that the hub was shown are called wrong",
    refused[1] and f"so are {refused[1]} returns of payments that it was told are settled",
    strays and f"{strays} answers to member 3's offer have accepted member 1's",
)
