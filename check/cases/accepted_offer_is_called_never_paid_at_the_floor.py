# Verdict: holds (connector)
"""The floor lies between an offer and its acceptance, as it does for some offers each time that it rises.

Promised (docs/payment-ids.md): a payee that was paid can find the payment, and a search is `too_old` if it cannot tell.
What happens: `kestrel file incoming ID` says that the payee "has been offered or paid nothing under the id", while
`kestrel payment` shows the credit. The payer's stream also names the acceptance by another TxId than the payer's own,
so a hub that resumes there cannot match it. With --control the floor does not rise.
"""

import json
import time

from files_kit import CONTROL, Office, verdict
from hub_kit import Hub, payment, text_of

site = Office(replicas=3).open()
payer = Hub(site, 1)
id = json.loads(payer.post(payment("offer", "TX-1", "20.00", 101, 201, lifetime_ms=600_000))[2])["id"]
floor = site.next_height()
site.run(f"offer accept {id} --payer 1", member=2)
if not CONTROL:
    site.raise_floor(floor)
time.sleep(3)
assert "accepted" in site.run(f"payment {id}", member=2) and site.gained(201) == 2000
said = site.attempt(f"file incoming {id} --payer 1", member=2)[1]
[(_, end, _)] = payer.events(f"cursor={floor}:0")
print("The payer's stream names it", text_of(end, "OrgnlTxId"))
verdict("paid nothing" in said and "`file incoming` says that a paid offer was never offered or paid")
