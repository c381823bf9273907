# Verdict: holds (found)
"""A `kestrel transfer` settles, but cannot show that. When the next equal payment is due, the floor has passed it.

Promised (docs/integrating.md, CHANGELOG): the equal command "gives the options that finish the first". What happens:
those are too old, and leave the record, so the command never pays again. The control keeps the history.
"""

import os
import re
import subprocess

from cluster import KESTREL
from desk import PATIENT
from files_kit import CONTROL, Office, verdict
from rust_kit import pass_retention

office = Office(replicas=1).open()
rent = f"transfer --from 101 --to 201 --amount 700 --reference rent {PATIENT}"
with open("/dev/full", "w") as full:
    command = [KESTREL, *rent.split(), "--profile", office.dir / "cluster.toml", "--as", "1"]
    subprocess.run(command, env=os.environ | {"XDG_STATE_HOME": str(office.home / "state")}, stdout=full, stderr=full)
assert office.gained(201) == 700
if not CONTROL:
    pass_retention(office, office.next_height())
options = re.search(r"--client \d+ --seq \d+ --id [-\w]+", office.run(rent, 1, exits=1))[0]
office.attempt(f"{rent} {options}", 1)
code, _ = office.attempt(rent, 1)
verdict(code != 0 and "the first payment cannot be finished, and the next is still not sent")
