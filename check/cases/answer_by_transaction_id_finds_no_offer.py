# Verdict: holds (found)
"""A pacs.008 gives each payment a TxId and a UETR. The payee's pacs.002 and pacs.004 name them by OrgnlTxId alone, as
every version from before the UETR must.

Promised (docs/files.md): "A message may be of any version". P29: any other error is true. What happens: the payee is
told that there is "no such offer" while it is open, and that it "has received no payment" that it has. With --control
the pacs.008 has no UETR. An error that asks for the UETR would do.
"""

import uuid

from files_kit import CONTROL, Office, euros, interbank, pacs_002, pacs_004, pacs_008, tag, verdict

office = Office(replicas=1).open()
for name, options in ("A", ""), ("B", "--settle"):
    ids = tag("EndToEndId", name) + tag("TxId", name) + ("" if CONTROL else tag("UETR", uuid.uuid4()))
    office.sent(f"{name}.xml", pacs_008(name, [interbank(ids, "500.00", 101, 1, 201, 2)]), 1, options)
yes = tag("OrgnlEndToEndId", "A") + tag("OrgnlTxId", "A") + tag("TxSts", "ACCP")
back = tag("RtrId", "R") + tag("OrgnlEndToEndId", "B") + tag("OrgnlTxId", "B") + euros("RtrdIntrBkSttlmAmt", "500.00")
_, answered = office.send("yes.xml", pacs_002("S", [yes]), 2, "--payer 1")
_, returned = office.send("back.xml", pacs_004("R", [back]), 2, "--payer 1")
verdict(
    "no such offer" in answered and "UETR" not in answered and "an open offer is said not to exist",
    "received no payment" in returned
    and "UETR" not in returned
    and "a settled payment is said not to have been received",
)
