# Verdict: holds (files)
# Verdict under rules 9999: holds (files)
"""A second customer's message is paid under --message-id. The first customer's then passes retention. The second is
sent with a row added, is told that it "needs no new name" and to give that of its first run "or none", and with
none is paid again.

Promised (docs/files.md): "the same rows, and more below them" pay "the new ones too". P188.
"""

import time

from files_kit import CONTROL, Office, credit, iban, pain_001, verdict

office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")
rows = [credit("1.00", iban(8), "BETANL2A", f"INV-{nth}") for nth in (1, 2)]
early = office.next_height()
office.sent("file", pain_001("1", iban(102), "ALPHDEFF", rows), 1)
late = office.next_height()
time.sleep(7)  # A message is dated five seconds back.
first, longer = (pain_001("1", iban(103), "ALPHDEFF", it) for it in (rows[:1], rows))
office.sent("file", first, 1, "--message-id second-1")
office.forget_history(early if CONTROL else late)
if "or none" in office.send("file", longer, 1, "--message-id second-1")[1]:
    office.send("file", longer, 1)
verdict(office.gained(103) != -200 and f"a file of 200 has taken {-office.gained(103)}")
