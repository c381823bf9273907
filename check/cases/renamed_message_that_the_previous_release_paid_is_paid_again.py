# Verdict: holds (files)
"""Two customers use one MsgId. This build pays the first, and a machine with 0.2.0 then pays the second. This build
sends the second again, is told to name it with --message-id, and so pays it twice.

Promised (help): "It is safe to run this again, from any machine." P188.
"""

from files_kit import CONTROL, Office, credit, iban, pain_001, verdict

office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")


first, second = (
    pain_001("1", iban(payer), "ALPHDEFF", [credit("1.00", iban(8), "BETANL2A", f"INV-{payer}")])
    for payer in (102, 103)
)
if CONTROL:
    office.send_by_previous(second)
office.sent("file", first, 1)
office.send_by_previous(second)
if "--message-id" in office.send("file", second, 1)[1]:
    office.send("file", second, 1, "--message-id second-1")
verdict(office.gained(103) != -100 and f"a file of 100 has taken {-office.gained(103)}")
