# Verdict: holds (files)
"""Release 0.3.0 pays CSV with no name, whose id a German spreadsheet then saves as a date. The replicas and the
command are upgraded, and the file is sent again before rules 4 are active.

Promised: nothing that an earlier release paid is paid again. The command of 0.3.0 refuses that copy.
"""

from files_kit import Office, verdict

office = Office("0.3.0", replicas=1).open()
table = "id,from,to,amount\n{},101,201,1.00\n"
assert office.send_by_previous(table.format("OCT-27")) == 0
assert office.send_by_previous(table.format("Okt 27")) == 4
office.send("rent.csv", table.format("Okt 27"), 1)
office.sent("next.csv", "id,from,to,amount\nINV-8,101,203,3.00\n", 1)
verdict(office.gained(201) != 100 and f"a row of 100 has paid {office.gained(201)}")
