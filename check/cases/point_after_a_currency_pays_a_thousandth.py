# Verdict: holds (found)
"""A CSV file writes its amounts as many countries do, with a point after the currency: `KES.500`, `S/.500`, `EUR.500`.

Promised (docs/files.md, P187): an amount that could mean two things refuses the file. What happens: the point is
taken for a decimal point, so 500 is paid as 0.50, with exit code 0.
"""

from files_kit import Office, verdict

office = Office(replicas=1).open()
table = "id,from,to,amount\nINV-1,101,201,{0}500\nINV-2,101,202,{0}75\n"
verdict(office.misread(table.format("EUR."), table.format("EUR "), {201: 50_000, 202: 7_500}))
