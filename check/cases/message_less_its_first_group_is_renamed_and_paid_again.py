# Verdict: holds (files)
"""A pain.001 has two groups, from two accounts of one customer, and is paid. It is sent again without its first group.
The command says falsely that the MsgId was used with another payer, and offers --message-id, which pays the second
group again.

Promised (docs/files.md): "any other change under the same message id" sends no row, and only "another customer's
message" can be renamed. P188.
"""

from files_kit import CONTROL, Office, credit, iban, pain_001, verdict

office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")
one, other = (
    pain_001("Z", iban(payer), "ALPHDEFF", [credit("1.00", iban(8), "BETANL2A", f"INV-{payer}")])
    for payer in (102, 103)
)
group = other[other.index("<PmtInf>") : other.index("</CstmrCdtTrfInitn>")]
office.sent("file", one.replace("</PmtInf>", "</PmtInf>" + group).replace("<NbOfTxs>1", "<NbOfTxs>2"), 1)
part = one if CONTROL else other
office.send("file", part, 1)
office.send("file", part, 1, "--message-id Z2")
verdict(office.gained(201) != 200 and f"a file of 200 has paid {office.gained(201)}")
