# Verdict: holds (files)
"""0.2.0 pays a file without ids. Its reference is corrected, and this build sends it under the same message id.

Promised (P188): a file that is sent again pays nothing twice. 0.2.0 makes no claim. In the control this build pays.
"""

from files_kit import CONTROL, Office, verdict

office = Office("0.2.0", replicas=1).open()
table, options = "from,to,amount,reference\n101,201,1.00,Wages\n", "--message-id wages"
if CONTROL:
    office.sent("file", table, 1, options)
office.send_by_previous(table, options)
office.send("file", table.replace("Wages", "Pay"), 1, options)
verdict(office.gained(201) != 100 and f"a file of 100 has paid {office.gained(201)}")
