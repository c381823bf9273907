# Verdict: holds (files)
"""Two customers choose one MsgId, and pay one payee the same amount. Release 0.2.0 sends the first message.

What happens: the second is taken for a corrected copy, and is refused. With --control its MsgId is its own.
Release 0.2.0 recorded no customer, so it must be refused, and be paid under a new MsgId as the refusal advises.
Its rows are those of the refused message, so that takes --again.
"""

from files_kit import CONTROL, Office, credit, iban, pain_001, verdict

office = Office("0.2.0", replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A")
office.send_by_previous(pain_001("1", iban(8), "ALPHDEFF", [credit("5.00", 201, 2)]))
second = pain_001("2" if CONTROL else "1", iban(9), "ALPHDEFF", [credit("5.00", 201, 2)])
code, said = office.send("file", second, 1, "--late")
assert CONTROL or (code, office.gained(201)) == (4, 500) and "new name" in said
office.sent("file", second.replace("<MsgId>1", "<MsgId>2"), 1, "--late --again")
verdict(office.gained(201) != 1000 and "the second customer's message cannot be paid")
