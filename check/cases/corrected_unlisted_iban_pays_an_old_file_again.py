# Verdict: holds (files)
"""Release 0.2.0 pays a file without ids. Its IBAN, which the directory does not list, is then corrected.

What happens: the row has another id, and the bank is paid twice. With --control this build sends both.
"""

from files_kit import CONTROL, Office, iban, verdict

office = Office("0.2.0", replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A")
table, options = "from,to,bic,amount\n101,{},BETANL2A,1.00\n", "--message-id bills"
if CONTROL:
    office.sent("file", table.format(iban(8)), 1, options)
else:
    office.send_by_previous(table.format(iban(8)), options)
office.send("file", table.format(iban(9)), 1, options)
verdict(office.gained(201) != 100 and f"a row of 100 has paid {office.gained(201)}")
