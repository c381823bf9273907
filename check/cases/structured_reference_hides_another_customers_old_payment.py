# Verdict: holds (files)
"""0.2.0 pays one customer's message, which has a structured reference. Another customer of that bank then makes one
with the same MsgId, payee and amount, and another reference. This build calls it settled, and pays nothing. So it
does with a TxId that is used again.

Promised (docs/files.md): a row that 0.2.0 paid from a settlement account "is PDNG unless it was paid after the
latest moment that the CreDtTm can mean". P189.
"""

import time

from files_kit import CONTROL, Office, credit, iban, interbank, pacs_008, pain_001, tag, verdict

office = Office("0.2.0", replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")


def messages(payer: int, reference: str) -> list[tuple[str, str]]:
    rest = "" if CONTROL else tag("RmtInf/Strd/CdtrRefInf/Ref", reference)
    ids = tag("EndToEndId", "NOTPROVIDED") + tag("TxId", "T")
    transfer = interbank(ids, "1.00", iban(payer), "ALPHDEFF", iban(8), "BETANL2A")
    return [
        (pain_001("1", iban(payer), "ALPHDEFF", [credit("1.00", iban(8), "BETANL2A", rest=rest)]), ""),
        (pacs_008(f"P{payer}", [transfer.replace("</CdtTrfTxInf>", rest + "</CdtTrfTxInf>")]), "--settle"),
    ]


for content, options in messages(7, "RF18539007547034"):
    office.send_by_previous(content, options)
time.sleep(7)  # A message is dated five seconds back.
faults = []
for kind, (content, options) in zip(["pain.001", "pacs.008"], messages(9, "RF712348231"), strict=True):
    before = office.gained(201)
    code, _ = office.send("file", content, 1, options)
    faults.append(code == 0 and office.gained(201) == before and f"a {kind} is settled, and nothing was paid")
verdict(*faults)
