# Verdict: holds (known)
# Verdict under rules 2: fails (known)
"""A member still has the command line of 0.2.0. It returns a retained payment, and gives no `--id`.

docs/payment-ids.md: "a command that makes its own id" needs no `since`, and CHANGELOG.md does not tell members to
upgrade. But that command sends its random id bare, and has no `--since`. Once the floor has risen, every such return
is "too old. It may have settled". With --control the member has this release. KESTREL_0_2 names 0.2.0.
"""

import os

from cluster import KESTREL
from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

program = KESTREL if IS_CONTROL else os.path.abspath(os.environ["KESTREL_0_2"])
site = Site(replicas=1).open()
site.next_height()
site.outlast_the_table_of_ids()
site.raise_floor(site.next_height())
paid = site.ask("transfer --from 101 --to 201 --amount 700", 1)["payment_id"]
code, said = site.cli(*f"return {paid} --reason FOCR {PATIENT}".split(), member=2, program=program)
verdict(site.gained(201) and f"a new return of a retained payment exits with {code}: {said.splitlines()[0]}")
