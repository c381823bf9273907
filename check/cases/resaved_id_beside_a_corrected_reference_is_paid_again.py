# Verdict: holds (found)
"""A clerk mends a reference of a paid CSV file in a spreadsheet, which saves the id `JAN-27` as `Jan-27`.

Promised (docs/files.md, P188): a file that is sent again pays nothing twice, and "up to 32 rows claim how their id's
accents or month are spelt". What happens: the claim is found, but two plain references that differ overrule it, even
if only in case. The row is paid again, with exit code 0. The control keeps the reference.
"""

from files_kit import CONTROL, Office, verdict

office, start = Office(replicas=1).open(), "from,to,amount,id,reference\n101,201,700.00"
office.sent("file", f"{start},JAN-27,RENT\n", 1)
code, _ = office.send("file", f"{start},Jan-27,{'RENT' if CONTROL else 'Rent'}\n", 1)
verdict((paid := office.gained(201)) != 70_000 and f"one row of 700.00 has paid {paid} cents, with exit code {code}")
