# Verdict: holds (found)
"""A CSV file writes its amounts as many countries do, with a point after the currency: `KES.500`, `S/.500`, `EUR.500`.

Promised (docs/files.md, P187): an amount that could mean two things refuses the file. What happens: the point is
taken for a decimal point, so 500 is paid as 0.50, with exit code 0. The control has a space in place of the point.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
unit = "EUR " if CONTROL else "EUR."
code, _ = office.send("file", f"id,from,to,amount\nINV-1,101,201,{unit}500\nINV-2,101,202,{unit}75\n", 1)
print("paid, in cents:", paid := [office.gained(201), office.gained(202)])
verdict(paid not in ([0, 0], [50_000, 7_500]) and f"500 and 75 euros were paid as {paid} cents, with exit code {code}")
