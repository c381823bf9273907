"""Pays 400 invoices through a logbook from eight threads, and kills the leader meanwhile.

It is for `kestrel dev`, which starts that replica again a little later.
"""

import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kestrel import Client, Logbook, Profile, Transfer

status = json.loads(subprocess.check_output(["kestrel", "status", "--json"]))
leader = status["replicas"][0]["leader"]
leader_pid = int(Path(f"kestrel-dev/replica-{leader}/replica.pid").read_text())

profile = Profile.load("kestrel-dev/cluster.toml")
key = Path("kestrel-dev/keys/member-5.key").read_text()
with Client(profile, key) as bank, Logbook(bank, 50, "kestrel-dev/payroll.logbook") as logbook:

    def pay(invoice: int) -> bool:
        if invoice == 100:
            os.kill(leader_pid, signal.SIGKILL)
        return logbook.submit(f"invoice-{invoice}", Transfer(501, 401, 10)).settled

    with ThreadPoolExecutor(8) as threads:
        assert all(threads.map(pay, range(400)))
    assert bank.balance(501).balance == 100_000_000 - 400 * 10
    print("each invoice was paid once")
