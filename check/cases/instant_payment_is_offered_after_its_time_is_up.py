# Verdict: holds (connector)
"""A hub sends an instant pacs.008 and a JSON offer, each of twenty seconds, while the ledger is down for longer.

Promised (docs/connector.md): a lifetime counts "from `instructed`", and "An instant payment whose time is up is refused
for good with AB05, unless an earlier attempt was offered."
What happens: the time that is left is worked out once, when the message arrives. The offer first reaches a replica
after its time is up, with all of that lifetime. With --control the hub sends once the ledger is back.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from files_kit import CONTROL, verdict
from hub_kit import between_customers, two_banks
from sepa_kit import sct_inst

OUTAGE_S = 22
office, payer, payee = two_banks()
assert payer.sent(between_customers("transfer", "EARLIER"))["status"] == "settled"
office.stop(0)


def send(message):
    time.sleep(OUTAGE_S * CONTROL)
    return payer.post(message)[1]


with ThreadPoolExecutor(2) as hubs:
    sent = [hubs.submit(send, it) for it in (sct_inst("T-1", datetime.now(UTC)), between_customers("offer", "J-1"))]
    time.sleep(OUTAGE_S)
    office.start(0)
print([it.result() for it in sent])
assert office.ready(0)
late = sum(name == "incoming.offered" for name, _, _ in payee.events())
verdict(late and f"{late} of 2 payments are first offered after their time is up")
