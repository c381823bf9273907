# Verdict: holds (found)
"""Net settlement of a currency is proposed twice, and both files are approved. The first is submitted, and a later
order makes the currency prefunded.

Promised (docs/signing.md): equal proposals of a setting are one order, so the second must not make it net again.
"""

from desk import PATIENT
from known_kit import Site, verdict

NET = "day model EUR net"
site = Site(replicas=1, signed=True).open()
first, second = site.approved(NET), site.approved(NET)
site.run(f"order submit {first} {PATIENT}")
site.order("day model EUR prefunded")
code, _ = site.attempt(f"order submit {second} {PATIENT}")
is_net = "(net)" in site.run(f"member show 1 {PATIENT}")
site.order(NET)
assert "(net)" in site.run(f"member show 1 {PATIENT}")
verdict((is_net or code == 0) and f"the second proposal exits with {code}, and the currency is net again: {is_net}")
