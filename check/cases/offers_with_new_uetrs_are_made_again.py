# Verdict: holds (files)
"""A pacs.008 is exported again under its MsgId, and its UETR is drawn again.

What happens: the payee has two offers, and can accept both. The control keeps the UETR.
"""

import uuid

from files_kit import CONTROL, Office, interbank, pacs_008, tag, verdict

office = Office(replicas=1).open()
first = uuid.uuid4()
uetrs = [first, first if CONTROL else uuid.uuid4()]
for uetr in uetrs:
    ids = tag("EndToEndId", "BILL-1") + tag("UETR", uetr)
    office.send("file", pacs_008("A", [interbank(ids, "5.00", 101, 1, 201, 2)]), 1)
listed = office.run("offer list", 2)
assert str(first) in listed
verdict(sum(str(it) in listed for it in set(uetrs)) > 1 and "one transaction has two open offers")
