# Verdict: holds (found)
"""A ledger is made by `kestrel init` with no word on settlement. A bank is paid 250.00 and the day is closed. The
operator's program records that the central bank has paid that credit out, and the bank then withdraws all it holds.

Promised (docs/clearing.md): "A payee must get its money in only one way". CHANGELOG.md: this release "ends the known
ways to lose a payment or to make one twice that a ledger can detect".
What happened under rules 4: a new ledger has no settlement model, so the settlement is recorded with no warning and
moves no balance.
The case passes if `init`, the settlement or the withdrawal is refused, or if the settlement moves the balance.
With --control the ledger is made with `--prefunded EUR`.
"""

import subprocess
import sys

from desk import OPENING
from files_kit import CONTROL, Office, day, now, verdict
from kestrel import Client, Profile, record_settlement

sys.excepthook = lambda *error: (sys.__excepthook__(*error), sys.exit(2))
try:
    office = Office(replicas=1, init=["--prefunded", "EUR"] if CONTROL else [])
except subprocess.CalledProcessError as error:
    assert not CONTROL and b"--prefunded" in error.stderr, error.stderr
    verdict()
office.open()
office.run("transfer --from 101 --to 201 --amount 25000", 1)
office.run(f"day close {(date := day())}")
with Client(Profile.load(office.dir / "cluster.toml"), office.key(0).read_text(), deadline_s=60) as operator:
    print(operator.submit(1, 1, record_settlement(1, "EUR", date, 25_000, "RTGS-1")))
    print(paid_out := operator.submit(1, 2, record_settlement(2, "EUR", date, -25_000, "RTGS-2")))
code, _ = office.attempt(f"withdraw 201 --amount {OPENING + 25_000} --reference out-1 --since {now()}", 2)
assert not CONTROL or code == 0
verdict(paid_out.settled and code == 0 and "a credit of 25000 was settled at the central bank, and withdrawn as well")
