# Verdict: holds (found)
"""`kestrel open` misses one voter of three, which comes back closed. Later another voter crashes.

Promised (docs/observers.md): the observers "serve again after `kestrel open`".
What happens: the observer closes again, although the cluster serves. With --control the operator opens that voter too.
"""

import time

from desk import PATIENT
from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3).open()
site.run(f"observer add --host 127.0.0.1 --port {site.port + 21} {PATIENT}")
site.start(7)
assert site.ready(7) and all(site.balance(i) for i in (7, 0, 1, 2))
time.sleep(1)
site.stop(0, 1, 2)
site.empty(0, 1)
site.start(0, 1, 2)
site.recover(stay_closed=True)

site.stop(2)
mark = site.dir / "replica-2/closed-to-members"
on_its_machine = mark.read_text()
site.run(f"open --dir {site.dir}", exits=1)
mark.write_text(on_its_machine)
site.start(2)
if IS_CONTROL:
    until("the opening", lambda: site.cli("open", "--dir", site.dir)[0] == 0)
until("three voters", lambda: "3 of 3 vote" in site.status().get("summary", ""))
assert site.balance(7)
site.stop(1)
time.sleep(8)
assert site.pay(0, 1, 1)["verdict"] == "settled"
print(answer := site.api(7, "/v1/accounts/101"))
verdict("account" not in answer and f"the observer refuses members: {answer['detail']}")
