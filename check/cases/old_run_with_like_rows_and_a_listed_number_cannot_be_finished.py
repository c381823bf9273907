# Verdict: holds (files)
"""0.2.0 pays the first row of a message whose payer is a listed number beside its BIC, and which has two like rows.
This build, with the same directory, refuses the whole message as changed, and advises sending it as it was. A
listed payee does the same. (A message of the first row stands for the interrupted run.)

Promised (docs/files.md): "after a crash run the same command again, from any machine", and the same rows pay "those
that are unpaid".
"""

from files_kit import CONTROL, Office, credit, iban, pain_001, verdict

office = Office("0.2.0", replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")
payer = iban(102) if CONTROL else 102
rows = [credit(amount, iban(to), "BETANL2A") for amount, to in [("1.00", 8), ("2.00", 8), ("5.00", 9)]]
whole = pain_001("W", payer, "ALPHDEFF", rows)
office.send_by_previous(pain_001("W", payer, "ALPHDEFF", rows[:1]))
code, _ = office.send("file", whole, 1, "--late")
verdict(office.gained(201) != 800 and f"a file of 800 exits with {code}, and has paid {office.gained(201)}")
