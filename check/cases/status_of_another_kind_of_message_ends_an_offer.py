# Verdict: holds (found)
"""A pacs.002 gives the status of a status request (pacs.028) or of a cover (pacs.009), which repeat a payment's UETR.

Promised (CHANGELOG, and the command's own message): "only a credit transfer can be answered". What happens: the
acknowledgement of the enquiry accepts and pays the offer, and the rejection of the cover rejects one. The control
names a recall (camt.056), which is refused.
"""

import uuid

from files_kit import CONTROL, Office, pacs_002, tag, verdict

office, faults = Office(replicas=1).open(), []
for name, status in ("pacs.028.001.03", "ACTC"), ("pacs.009.001.08", "RJCT"):
    office.ask(f"offer make --from 101 --to 201 --amount 500 --lifetime-ms 3600000 --id {(uetr := uuid.uuid4())}", 1)
    group = tag("OrgnlMsgId", "ENQUIRY-1") + tag("OrgnlMsgNmId", "camt.056.001.08" if CONTROL else name)
    office.send("file", pacs_002(name, [tag("OrgnlUETR", uetr) + tag("TxSts", status)], group), 2)
    if str(uetr) not in office.run("offer list", 2):
        faults.append(f"{status} for a {name} has ended the offer")
verdict(*faults)
