# Verdict: holds (files)
"""An export writes 1,250 without quotation marks, and leaves the empty reference out. That pays 1.00.

Promised (docs/files.md): "an amount that a comma has split" refuses a file.
"""

from files_kit import Office, verdict

office = Office(replicas=1).open()
office.means_copies = True
table = "from,to,amount,reference\n101,201,{}\n"
verdict(*(office.misread(table.format(it), table.format('"1,250.00"'), {201: 125_000}) for it in ("1,250", "1,250,")))
