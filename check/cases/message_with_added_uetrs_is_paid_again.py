# Verdict: holds (files)
"""A message is paid, and sent again under the same MsgId once a gateway has added UETRs (or a RtrId), or a conversion
to an older version has dropped them.

Promised (docs/files.md): "any other change under the same message id ... sends no row, and exits with 4". P188.
"""

import uuid

from files_kit import CONTROL, Office, credit, euros, iban, interbank, pacs_004, pacs_008, pain_001, tag, verdict

office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")
faults = []


def with_uetr(content: str) -> str:
    return content.replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")


def twice(what: str, first: str, second: str, member: int = 1, options: str = "") -> None:
    office.sent("file", first, member, options)
    before = office.gained(201)
    office.send("file", first if CONTROL else second, member, options)
    faults.append(office.gained(201) != before and f"{what} is paid again")


a, b = (pain_001(name, iban(102), "ALPHDEFF", [credit("1.00", iban(8), "BETANL2A", "INV-1")]) for name in "AB")
twice("a pain.001 that gained a UETR", a, with_uetr(a))
twice("a pain.001 that lost its UETR", with_uetr(b), b)
c = pacs_008(
    "C", [interbank(tag("EndToEndId", "E") + tag("TxId", "T"), "5.00", iban(7), "ALPHDEFF", iban(8), "BETANL2A")]
)
twice("a TxId that gained a UETR", c, with_uetr(c), options="--settle")
back = tag("OrgnlTxId", "T") + euros("RtrdIntrBkSttlmAmt", "0.10")
twice("a return that gained a RtrId", pacs_004("R", [back]), pacs_004("R", [tag("RtrId", "X") + back]), member=2)
verdict(*faults)
