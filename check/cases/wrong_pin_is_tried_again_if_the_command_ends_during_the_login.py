# Verdict: holds (tokens)
"""A token counts a wrong PIN at once, and refuses it 2 s later, as tokens that slow guessing down do. It never shows
its last try. Three commands with a deadline of 1 s run in turn, and then three connectors are stopped 1 s after they
start.

docs/signing.md: no process repeats a refused PIN until the file is saved again. Control: each waits for the refusal.
"""

import os
import subprocess
import time

from cluster import HERE, KESTREL
from files_kit import CONTROL, Office, verdict
from token_kit import make_tokens, register_token_key

ledger = Office(replicas=1, signed=True).open()
make_tokens(ledger.home, "bank")
source = (
    (HERE / "token_quirks.c")
    .read_text()
    .replace("        close(file);\n", "        close(file);\n        if (result) sleep(2);\n")
)
subprocess.run(["cc", "-shared", "-fPIC", "-o", "slow.so", "-xc", "-", "-ldl"], input=source.encode(), check=True)
register_token_key(ledger, ledger.home / "slow.so")
os.environ |= {"QUIRK_TRIES": str(tries := ledger.home / "tries"), "QUIRK_SILENT": "1"}
pin, payment = ledger.home / "pin", "transfer --from 101 --to 201 --amount 7 --key hsm.key"
pin.write_text("last year's PIN\n")
tries.write_text("")
for _ in range(3):
    ledger.attempt(f"{payment} --reference r{_} --deadline-ms {10_000 if CONTROL else 1000}", 1)
commands = len(tries.read_text())
pin.write_text("another wrong PIN\n")
tries.write_text("")
for _ in range(3):
    hub = subprocess.Popen(
        [KESTREL, "connect", "--profile", ledger.dir / "cluster.toml", "--key", "hsm.key", "--listen", "127.0.0.1:0"]
    )
    time.sleep(4 if CONTROL else 1)
    hub.terminate()
    hub.wait()
hubs = len(tries.read_text())
verdict(
    commands > 1 and f"three commands use {commands} tries", hubs > 1 and f"three stopped connectors use {hubs} tries"
)
