# Verdict: holds (found)
"""A member on a line of 128 kbit/s reads a large page of its feed. Its gateway then hangs, and it reads a balance.

Promised (ledger.proto): a client leaves a replica that is silent. What happens: the balance waits twice as long
as the page took. With --control no page is read first.
"""

import signal
import time
import uuid

from desk import Desk
from files_kit import CONTROL, verdict
from kestrel import Client, Place, Profile, Transfer
from rust_kit import ThinLine

desk = Desk(replicas=3).open()
with Client(Profile.load(desk.dir / "cluster.toml"), desk.key(1).read_text(), 60) as payer:
    payments = [(uuid.uuid4(), Transfer(101, 201, 1, uuid.uuid4().hex)) for _ in range(1000)]
    assert all(it.settled for it in payer.pay_batch(payments))
line = ThinLine(desk, 128)
with Client(Profile.load(line.profile), desk.key(2).read_text(), 120) as bank:
    bank.balance(201)
    assert CONTROL or list(bank.feed(Place(1, 0)).next())
    line.kbit = 100_000
    bank.balance(201)
    desk.running[bank.replica].send_signal(signal.SIGSTOP)
    began = time.monotonic()
    bank.balance(201)
    print(f"That took {(took_s := time.monotonic() - began):.1f} s")
verdict(took_s > 8 and f"beside two sound voters, one balance took {took_s:.0f} s")
