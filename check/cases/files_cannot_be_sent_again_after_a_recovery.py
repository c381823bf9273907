# Verdict: holds (found)
"""Some time after a recovery that lost nothing, a member sends two new files, and then sends each again.

Promised (docs/files.md): "Sending the pacs.008 again reports how its offers have ended", and to rows that differ only
in their amounts you "add a new one below the others". What happens: every repeat exits with 5 and says to run it again.
An accepted offer is reported as pending, paid rows as unknown, and the new row is never paid. With --control there is
no recovery.
"""

import re
import shutil

from files_kit import CONTROL, Office, interbank, now, pacs_002, pacs_008, redated, tag, verdict
from rust_kit import recover_from_the_last_of_three

office = Office(replicas=3)
shutil.copytree(office.dir, office.home / "blank")
office.open().next_height()
if not CONTROL:
    recover_from_the_last_of_three(office)
for _ in range(3):
    office.next_height()

offer = redated(pacs_008("A", [interbank(tag("EndToEndId", "A") + tag("TxId", "A-1"), "500.00", 101, 1, 201, 2)]))
office.sent("offer.xml", offer, 1)
office.sent("yes.xml", pacs_002("S", [tag("OrgnlTxId", "A-1") + tag("TxSts", "ACCP")]), 2)
assert office.gained(201) == 50_000
reports = [office.send("offer.xml", offer, 1)[0] for _ in range(3)]

wages, named = "from,to,amount\n102,202,10.00\n102,202,20.00\n", f"--message-id wages --created {now()}"
office.sent("wages.csv", wages, 1, f"{named} --count 2 --total 30.00")
runs = [office.send("wages.csv", wages + "102,202,40.00\n", 1, f"{named} --count 3 --total 70.00")[0] for _ in range(3)]
paid = office.gained(202)

bonus = "from,to,amount\n103,203,1.00\n"
option = [
    "--" + it for it in re.findall(r"after-recovery=\d+", office.send("bonus.csv", bonus, 1, "--message-id b")[1])
]
undated = " ".join(["--message-id b", *option[:1]])
office.sent("bonus.csv", bonus, 1, undated)
runs += [office.send("bonus.csv", bonus + "103,203,2.00\n", 1, undated)[0] for _ in range(3)]
paid += office.gained(203)
verdict(
    any(reports) and f"repeats of a pacs.008 whose offer was accepted exit with {reports}",
    (any(runs) or paid != 7_300) and f"runs of a payroll with a new row exit with {runs}, and have paid {paid} of 7300",
)
