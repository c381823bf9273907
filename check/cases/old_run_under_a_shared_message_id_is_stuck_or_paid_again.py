# Verdict: holds (files)
"""Two customers use one MsgId. 0.2.0 pays the first row of the second's message, and this build pays the first's. The
second's cannot be finished, with or without --message-id. The remedy that the documents give for that refusal, a
new MsgId, pays its first row again. (A message of the first row stands for the interrupted run.)

Promised (docs/files.md): "after a crash run the same command again, from any machine". P188.
"""

from files_kit import CONTROL, Office, credit, iban, pain_001, verdict

office = Office("0.2.0", replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")
rows = [credit("1.00", iban(8), "BETANL2A", f"INV-{nth}") for nth in range(3)]
whole = pain_001("1", iban(103), "ALPHDEFF", rows[:2])
office.send_by_previous(pain_001("1", iban(103), "ALPHDEFF", rows[:1]))
office.sent("file", pain_001("other" if CONTROL else "1", iban(102), "ALPHDEFF", rows[2:]), 1, "--late")
for options in "", "--message-id second-1":
    assert CONTROL or office.send("file", whole, 1, options)[0] == 4 and office.gained(103) == -100
office.sent("file", whole, 1, "--late" + " --message-id second-1" * (not CONTROL))
verdict(office.gained(103) != -200 and f"a file of 200 is refused, and with a new MsgId takes {-office.gained(103)}")
