# Verdict: holds (tokens)
"""The PIN of a token that locks at the third wrong try is changed, and its file still has the old one.

First three connectors start together, as after a reboot, at a token that shows its last try and takes 300 ms to log in.
Then three commands run in turn, at a token that never shows its last try, which PKCS#11 allows (2.40, section 3.2).
docs/signing.md promises that a process never uses the PIN's last try. Each wrong PIN must cost one try.
"""

import os
import subprocess

from cluster import KESTREL
from files_kit import Office, verdict
from token_kit import PIN, make_tokens, quirky_module, register_token_key

ledger = Office(replicas=1, signed=True).open()
make_tokens(ledger.home, "bank")
register_token_key(ledger, quirky_module(ledger.home))
os.environ |= {"QUIRK_TRIES": str(tries := ledger.home / "tries"), "QUIRK_LOGIN_MS": "300"}
pin, payment = ledger.home / "pin", "transfer --from 101 --to 201 --amount 7 --key hsm.key"

pin.write_text("last year's PIN\n")
tries.write_text("")
connect = [KESTREL, "connect", "--profile", ledger.dir / "cluster.toml", "--key", "hsm.key", "--listen", "127.0.0.1:0"]
hubs = [subprocess.Popen(connect, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) for _ in range(3)]
for hub in hubs:
    assert hub.stderr
    print(next(line for line in hub.stderr if "PIN" in line and "still logging in" not in line))
for hub in hubs:
    hub.kill()
together = len(tries.read_text())

pin.write_text("another wrong PIN\n")
tries.write_text("")
os.environ["QUIRK_SILENT"] = "1"
for _ in range(3):
    ledger.attempt(payment, 1)
in_turn = len(tries.read_text())
pin.write_text(PIN)
verdict(
    together != 1 and f"three connectors that start together use {together} tries",
    in_turn != 1 and f"three commands use {in_turn} tries of a token that does not show its last one",
    ledger.attempt(f"{payment} --deadline-ms 60000", 1)[0] != 0 and "the corrected PIN does not pay",
)
