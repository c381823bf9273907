# Verdict: holds (files)
"""A copy of a file is cut inside its last cell, which is a UETR, so its total is right. A program also sends that
payment under its UETR.

Promised (P133): an id is paid once, whichever process sends it. The command of 0.3.0 refuses the copy as cut short.
"""

import uuid

from files_kit import Office, verdict

office = Office(replicas=1).open()
# An id that was paid before a member's first file would make that file old.
office.sent("earlier.csv", "from,to,amount,id\n101,203,1.00,INV-1\n", 1)
first, last = uuid.uuid4(), uuid.uuid4()
table = f"from,to,amount,id\n101,201,1.00,{first}\n101,202,2.00,{last}"
office.run(f"transfer --from 101 --to 202 --amount 200 --id {last}", 1)
office.send("cut.csv", table[:-9], 1)
office.sent("whole.csv", table + "\n", 1)
verdict(office.gained(202) != 200 and f"a payment of 200 has paid {office.gained(202)}")
