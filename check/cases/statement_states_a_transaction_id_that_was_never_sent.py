# Verdict: holds (files)
"""A pacs.008 pays under a TxId and a UETR, and CSV under neither. The camt.053 and the report gave each its payment id,
without hyphens, as its TxId.

Promised (docs/files.md): they state only a TxId that was sent. The payee can still return a payment by its id.
"""

import uuid
from pathlib import Path

from files_kit import Office, euros, interbank, pacs_004, pacs_008, parse, tag, verdict

office, uetr = Office(replicas=1).open(), uuid.uuid4()
office.sent(
    "file", pacs_008("A", [interbank(tag("TxId", "T") + tag("UETR", uetr), "5.00", 101, 1, 201, 2)]), 1, "--settle"
)
office.sent("rent", "from,to,amount\n101,201,7.00\n", 1, "--report report.xml")
first, second = parse(office.run("file statement 201", 2)).iter("Refs")
report, id = parse(Path("report.xml").read_text()), second.findtext("Prtry/Ref")
assert first.findtext("UETR") == str(uetr) and report.findtext(".//AcctSvcrRef") == id
office.sent("back", pacs_004("R", [tag("OrgnlTxId", id) + euros("RtrdIntrBkSttlmAmt", "7.00")]), 2)
assert office.gained(201) == 500
stated = [first.findtext("TxId"), second.findtext("TxId"), report.findtext(".//OrgnlTxId")]
verdict(stated != ["T", None, None] and f"the TxIds are {stated}")
