# Verdict: holds (files)
"""An export writes 1,250 without quotation marks, and leaves the empty reference out. That pays 1.00.

Promised (docs/files.md): "an amount that a comma has split" refuses a file. The control keeps the empty cell.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
end = "," if CONTROL else ""
office.send("wages.csv", f"from,to,amount,reference\n101,201,1,250{end}\n", 1, "--message-id wages")
verdict(office.gained(201) != 0 and f"1,250 pays {office.gained(201)} cents")
