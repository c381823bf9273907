# Verdict: holds (files)
"""An offer of 5.00 is still open when the floor passes its block. Its payee's pacs.002 accepts 500.00 under that TxId.

Promised (docs/files.md): "The file is refused if its original amount ... is not that payment's". What happens: the
comparison is left out, and the answer settles with exit code 0. The control raises no floor.
"""

from datetime import UTC, datetime

from files_kit import CONTROL, Office, agent, euros, interbank, pacs_002, pacs_008, parse, tag, verdict
from rust_kit import pass_retention

office = Office(replicas=1).open()
office.sent("file", pacs_008("A", [interbank(tag("TxId", "T1"), "5.00", 101, 1, 201, 2)]), 1)
if not CONTROL:
    pass_retention(office, office.next_height())
original = tag("OrgnlTxRef", euros("IntrBkSttlmAmt", "500.00") + agent("DbtrAgt", 1))
answer = pacs_002("S", [tag("OrgnlTxId", "T1") + tag("TxSts", "ACCP") + original])
code, _ = office.send("file", answer.replace(parse(answer).findtext(".//CreDtTm"), datetime.now(UTC).isoformat()), 2)
verdict(code == 0 and f"an acceptance of 500.00 is called settled, and {office.gained(201)} cents are paid")
