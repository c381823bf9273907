# Verdict: fails (known)
"""K5. The holder of the archiver's key raises the floor, although nothing has been archived.

Promised (docs/backup.md): the archiver raises it "never above what it has archived". What happens: the replicas take
the key's word, and no copy of the payment's receipt is served any more. With --control a member's key is refused.
"""

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1).open()
assert (paid := site.pay(0, 1, 777))["verdict"] == "settled"
key = site.key(1) if IS_CONTROL else site.keys / "archiver.key"
code, _ = site.attempt(f"{site.raising_floor(site.next_height())} --key {key} {PATIENT}")
verdict(code == 0 and f"the floor has risen over block {paid['height']}, and there is no archive")
