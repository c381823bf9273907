# Verdict: fails (known)
"""One overdraft is proposed twice, the second time by 0.2.0. The first order is submitted, and is later taken back.

Promised (docs/signing.md): of two such orders, "`kestrel order submit` sends only one". What happens: the second grants
the overdraft again. With --control this build proposes both.
"""

import os
from pathlib import Path

from cluster import KESTREL
from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

GRANT = "account overdraft 101 --limit 777"
proposer = KESTREL if IS_CONTROL else Path(os.environ["KESTREL_0_2"]).resolve()
site = Site(replicas=1, signed=True).open()
first = site.approved(GRANT)
code, said = site.cli(*f"{GRANT} --propose second {PATIENT}".split(), program=proposer)
assert code == 0, said
for approver in 1, 3:
    site.run(f"order approve second --key {site.dir}/approvers/approver-{approver}.key")
site.run(f"order submit {first} {PATIENT}")
site.order("account overdraft 101 --limit 0")
site.attempt(f"order submit second {PATIENT}")
verdict(site.ask("balance 101")["account"]["overdraft"] != "0" and "an overdraft that was taken back is in force again")
