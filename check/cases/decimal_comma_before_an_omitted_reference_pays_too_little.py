# Verdict: holds (files)
"""An export with commas writes 12,50 without quotation marks, and leaves the row's last cell out.

What happens: the row has the bytes of 12.00 with the reference 50, and is paid so.
"""

from files_kit import Office, verdict

office = Office(replicas=1).open()
table = "from,to,amount,reference\n101,201,{}\n"
verdict(office.misread(table.format("12,50"), table.format('"12,50"'), {201: 1_250}))
