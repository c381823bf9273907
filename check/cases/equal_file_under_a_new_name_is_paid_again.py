# Verdict: holds (files)
"""A payroll without ids is paid, and is sent again by mistake under another name.

It must not be paid twice. With --control the name stays.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
office.vouches = False
for name in "january", "january" if CONTROL else "february":
    office.send("wages.csv", "from,to,amount\n101,201,7.00\n", 1, f"--message-id {name}")
verdict((paid := office.gained(201)) != 700 and f"a row of 7.00 has paid {paid} cents")
