"""A block with a funding, which 0.2.0 has indexed, decays on the only replica. A later payment has the same reference.

Hoped for: a search gives all that has the reference, or fails. What happens: it gives the payment alone, with no error.
And a search for a reference that was never used fails. With --control nothing decays.
"""

import os
import signal
import uuid

from cluster import KESTREL
from disks_kit import CONTROL, Site, transfer, wait_for
from known_kit import verdict

# That setting only makes the segments small, as no archiver runs.
options = {"signed": True, "init": ["--bearer-only"], "sets": ["storage.retention_mib=4"]}
site = Site(os.environ["KESTREL_PREVIOUS"], 1, **options).found()


def pay_until(sealed):
    while len(list(site.data(0).glob("history-*.index"))) < sealed:
        assert "answers" in site.pay_by_id(1000, member=7)


pay_until(2)
site.run("account", "issue", 103, "--amount", 5000, "--reference", "RTGS-in-1")
pay_until(14)
site.send(1, {"payment_id": str(uuid.uuid4()), "transfer": transfer(101, 201, 1, "RTGS-in-1")})
height = 0
while len(holders := site.holders(0, "RTGS-in-1")) > 2 or height < 2500:
    site.pay_up_to(height := height + 2500)
site.stop(0, how=signal.SIGTERM)
file = site.data(0) / min(holders)
if not CONTROL:
    file.write_bytes(file.read_bytes().replace(b"RTGS-in-1", b"RTGS-in-0"))

site.start(0, program=KESTREL)
assert site.ready(0)
found = wait_for(lambda: site.api(0, "/v1/payments?reference=RTGS-in-1").get("entries"), "a search is answered")
print(unused := site.api(0, "/v1/payments?reference=never-used"))
verdict(
    len(found) != 2 and "a search leaves out a funding with no error",
    "code" in unused and f"a search that finds nothing is {unused['code']}",
)
