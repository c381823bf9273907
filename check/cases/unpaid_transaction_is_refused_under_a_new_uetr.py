# Verdict: holds (files)
"""A pacs.008 uses a TxId again, is not paid, and is told to use ids that were never used. With a new UETR it is
refused as changed, although nothing of it was ever sent.

Promised (the command): "Send only the payments that they show to be new, under ids that were never used."
Now it needs a new MsgId and a new TxId, since a TxId is used once.
"""

import uuid

from files_kit import CONTROL, Office, iban, interbank, pacs_008, tag, verdict

office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")


def message(name: str, payer: int, ids: str) -> str:
    ids = tag("EndToEndId", "E") + ids
    return pacs_008(name, [interbank(ids, "1.00", iban(payer), "ALPHDEFF", iban(8), "BETANL2A")])


office.sent("file", message("A", 7, tag("TxId", "T")), 1, "--settle")
if not CONTROL:
    office.send("file", message("B", 9, tag("TxId", "T")), 1, "--settle")
uetr = tag("UETR", uuid.uuid4())
assert office.send("file", message("C", 9, tag("TxId", "T") + uetr), 1, "--settle")[0] == 4
code, _ = office.send("file", message("D", 9, tag("TxId", "U") + uetr), 1, "--settle")
verdict(office.gained(201) != 200 and f"the new UETR exits with {code}, and is not paid")
