# Verdict: holds (files)
"""0.2.0 pays a CSV file without ids, whose references are invoice numbers such as 000123. A spreadsheet saves it,
which strips the zeros, and this build sends it again under the same message id.

Promised (docs/files.md): "a first run looks up the ids that its rows would have had with another directory,
encoding or number of leading zeros, and sends no row if it finds one".
"""

from files_kit import CONTROL, Office, verdict

office = Office("0.2.0", replicas=1).open()


table = "from,to,amount,reference\n101,201,1.00,{}\n"
office.send_by_previous(table.format("000123"), "--message-id bills")
office.send("file", table.format("000123" if CONTROL else "123"), 1, "--message-id bills")
verdict(office.gained(201) != 100 and f"a file of 100 has paid {office.gained(201)}")
