# Verdict: holds (clients)
"""A payee returns a payment under the reference "invoice-9", and hands on the receipt as if it had paid that invoice.

Expected (P174): a receipt shows a return to its parties, and `kestrel verify` does show it. What happens:
nothing public in Python's `Receipt` names the payment or the reason, and its `fact` equals that of a plain transfer.
With --control the receipt is read by `kestrel verify`.
"""

import sys
import uuid
from pathlib import Path

from desk import Desk
from kestrel import Client, Profile, Transfer

desk = Desk(replicas=1).open()
profile, paid = Profile.load(desk.dir / "cluster.toml"), str(uuid.uuid4())
with Client(profile, desk.key(1).read_text()) as payer, Client(profile, desk.key(2).read_text()) as payee:
    assert payer.pay(paid, Transfer(101, 201, 500)).settled
    returned = payee.pay(uuid.uuid4(), payee.received(paid).returning("AC04", reference="invoice-9"))
    assert returned.settled
    receipt = payer.receipt(returned.place)
if "--control" in sys.argv:
    Path("receipt.json").write_text(receipt.to_json())
    shown = desk.run("verify receipt.json --json")
else:
    shown = repr({name: getattr(receipt, name) for name in dir(receipt) if not name.startswith("_")})
    print(shown)
if paid not in shown or "AC04" not in shown:
    print("BUG: the receipt of a return reads as that of a plain payment")
    sys.exit(1)
print("holds")
