# Verdict: fails (files)
"""An export with commas writes 12,50 without quotation marks, and leaves the row's last cell out.

What happens: the row has the bytes of 12.00 with the reference 50, and is paid so. The control has quotation marks.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
amount = '"12,50"' if CONTROL else "12,50"
office.send("file", f"from,to,amount,reference\n101,201,{amount}\n", 1, "--message-id bills")
verdict(office.gained(201) not in (0, 1_250) and f"12,50 was paid as {office.gained(201)} cents")
