# Verdict: holds (files)
"""A CSV file is paid, opened and saved, and sent again. Its ids are rewritten as a spreadsheet does: JAN-27 as Jan-27,
2027.10 as 2027.1, a date in the local form, and a sixteenth digit as 0. (The script makes these changes itself.)

Promised (docs/files.md): "the same rows, however the file was saved" pay only "those that are unpaid". P188.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
faults = []
for was, saved, options in [
    ("JAN-27", "Jan-27", "--message-id rent"),
    ("2027.10", "2027.1", ""),
    ("2027-01-05", "1/5/2027", ""),
    ("2027010912341234", "2027010912341230", ""),
]:
    before = office.gained(201)
    office.send("rent.csv", f"from,to,amount,id\n101,201,1.00,{was}\n", 1, options)
    office.send("rent.csv", f"from,to,amount,id\n101,201,1,{was if CONTROL else saved}\n", 1, options)
    faults.append(office.gained(201) - before > 100 and f"{was} is paid again as {saved}")
verdict(*faults)
