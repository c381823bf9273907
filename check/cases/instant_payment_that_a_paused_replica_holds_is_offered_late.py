# Verdict: holds (connector)
# Verdict under rules 4: fails (connector)
"""A hub sends an offer of two seconds just as the ledger's only replica is paused for longer.

Promised (docs/connector.md): a lifetime counts "from `instructed`". What happens: the request is already on its way
with the time that it had left, and the ledger counts that from the offer's block.
"""

import os
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from files_kit import verdict
from hub_kit import between_customers, two_banks

office, payer, payee = two_banks()
# A busy machine can keep the connector from sending before it has noticed the pause, or before the time is up.
for nth in range(10):
    assert payer.sent(between_customers("transfer", f"EARLIER-{nth}"))["status"] == "settled"
    office.running[0].send_signal(signal.SIGSTOP)
    # On a busy machine its threads run on for a while, and could make the offer in time.
    os.waitid(os.P_PID, office.running[0].pid, os.WSTOPPED)
    with ThreadPoolExecutor(1) as hub:
        hub.submit(payer.post, between_customers("offer", str(uuid.uuid4()), lifetime_ms=2000))
        time.sleep(3)
        office.running[0].send_signal(signal.SIGCONT)
    if any(name == "incoming.offered" for name, _, _ in payee.events()):
        verdict("a payment is first offered after its time is up")
verdict()
