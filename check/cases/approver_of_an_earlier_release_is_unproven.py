# Verdict: fails (K46)
"""Release 0.4.0 registers an approver with a public key that nobody holds. Under rules 5 the threshold is raised to
need it.

Hoped for: that order is refused. What happens: it settles, and no later one can. With --control the key is held.
"""

import os
import re

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1, signed=True, init=["--rules", "4"]).open()


def earlier(line):
    code, said = site.cli(*line.split(), member=0, program=os.environ["KESTREL_0_4"])
    assert code == 0, said
    return said


registration = re.search(r"kestrel-registration_\w+", earlier("key new 0 --id 900 --out fourth.key"))[0]
if not IS_CONTROL:
    registration = registration[:-64] + Ed25519PrivateKey.generate().public_key().public_bytes_raw().hex()
earlier(f"member keys add 0 --role approver --registration {registration} --propose add {PATIENT}")
for approver in 1, 3:
    site.run(f"order approve add --key {site.dir}/approvers/approver-{approver}.key")
site.run(f"order submit add {PATIENT}")
site.order("rules activate 5")
if site.attempt(f"order submit {site.approved('policy require-signatures --approvals 4')} {PATIENT}")[0] != 0:
    verdict()

order = site.approved("policy require-signatures --approvals 2")
for key in f"{site.dir}/approvers/approver-2.key", "fourth.key":
    site.run(f"order approve {order} --key {key}")
verdict(site.attempt(f"order submit {order} {PATIENT}")[0] != 0 and "no order can pass any more")
