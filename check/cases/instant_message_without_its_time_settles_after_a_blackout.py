# Verdict: holds (connector)
"""A SEPA Instant pacs.008 whose AccptncDtTm has no offset, or that has none, is open when the ledger stops for 12 s.

docs/offers.md: the connector gives a deadline to each instant payment. With --control the time has an offset.
"""

import time
import uuid

from files_kit import CONTROL, now, redated, tag, verdict
from hub_kit import credit_transfer, two_banks

office, payer, payee = two_banks()
kind = tag("PmtTpInf", tag("SvcLvl/Cd", "SEPA") + tag("LclInstrm/Cd", "INST"))
ids = []
for name in "local", "none":
    accepted = now() if CONTROL else now().removesuffix("Z") * (name == "local")
    message = credit_transfer(name).replace("</PmtId>", tag("UETR", id := uuid.uuid4()) + "</PmtId>" + kind)
    message = message.replace("<ChrgBr>", (accepted and tag("AccptncDtTm", accepted)) + "<ChrgBr>")
    assert payer.sent(redated(message))["status"] == "offered"
    ids.append(str(id))
office.stop(0)
time.sleep(12)
office.start(0)
assert office.ready(0)
for id in ids:
    while payee.post({"type": "accept", "id": id, "payer": 1})[0] == 503:
        pass
verdict(
    (paid := office.gained(201)) and f"{paid // 1000} SEPA Instant payments settle over 12 s after they were offered"
)
