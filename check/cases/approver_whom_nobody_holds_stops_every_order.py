# Verdict: holds (known)
"""K77. An approver is registered with a public key that nobody holds, and the threshold is raised to need it.

Promised (docs/signing.md): execution never leaves the operator without the approvers that the threshold needs.
Both orders once settled, and no later one could. With --control the registration is sound.
"""

import re

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3, signed=True).open()
registration = re.search(r"kestrel-registration_\w+", site.run("key new 0 --id 900 --out fourth.key"))[0]
if not IS_CONTROL:
    registration = registration[:-64] + Ed25519PrivateKey.generate().public_key().public_bytes_raw().hex()
for line in (
    f"member keys add 0 --role approver --registration {registration}",
    "policy require-signatures --approvals 4",
):
    if site.attempt(f"order submit {site.approved(line)} {PATIENT}")[0] != 0:
        assert not IS_CONTROL
        verdict(False)

order = site.approved("policy require-signatures --approvals 2")
for key in f"{site.dir}/approvers/approver-2.key", "fourth.key":
    site.run(f"order approve {order} --key {key}")
verdict(site.attempt(f"order submit {order} {PATIENT}")[0] != 0 and "no order can pass any more")
