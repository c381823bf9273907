# Verdict: holds (files)
"""The operator activates rules 4, while a member still has the command of 0.3.0. That pays CSV with ids and no name.
The member then upgrades, and sends the file again, with its true date, after a spreadsheet has saved it.

Promised: nothing that an earlier release paid is paid again. The command of 0.3.0 refuses that copy.
"""

from files_kit import Office, now, verdict

office = Office("0.3.0", replicas=1).open()
office.upgrade(rules=4)
office.next_height()
created = f"--created {now()}"
table = "id,from,to,amount\nINV-6,101,201,1.00\n{},101,202,2.00\n"
assert office.send_by_previous(table.format("007"), created) == 0
assert office.send_by_previous(table.format("7"), created) == 4
office.send("rent.csv", table.format("7"), 1, created)
office.sent("next.csv", "id,from,to,amount\nINV-8,101,203,3.00\n", 1, f"--created {now()}")
verdict(office.gained(202) != 200 and f"a row of 200 has paid {office.gained(202)}")
