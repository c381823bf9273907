# Verdict: holds (found)
"""Two equal payments to one payee have the ids `OUT-27` and `OCT-27`, in files with different message ids.

Their references differ too. Promised (docs/files.md): an id is "any text that you never use for another payment". What
happens: no row of the second file is sent, as it "was sent before with other ids". With --control its id is `NOV-27`.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
header = "from,to,amount,id,reference\n"
office.sent("a.csv", header + "101,201,5.00,OUT-27,Deposit\n", 1, "--message-id a")
code, _ = office.send("b.csv", header + f"101,201,5.00,{'NOV' if CONTROL else 'OCT'}-27,Rent\n", 1, "--message-id b")
verdict(office.gained(201) != 1000 and f"a new file with a new id and reference is refused, exit {code}")
