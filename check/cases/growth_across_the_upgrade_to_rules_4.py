# Verdict: holds (upgrade)
"""Under 0.3.0, three voters grow to five and release one, which is then down. The others are upgraded.

Promised (docs/roster.md): that growth is called unsafe while nothing shows that the released voter has stored it. No
other is made before rules 4. Under those, a growth announces the observers that it promotes, however they came.
"""

import os
import signal

from cluster import KESTREL
from core_kit import admit, await_healthy, change
from disks_kit import Site, verdict, wait_for

site, FIVE = Site(os.environ["KESTREL_PREVIOUS"], init=["--bearer-only"]).found(), (0, 1, 7, 8, 9)
admit(site, 7, 8, 9, 10, 11)
change(site, "--promote", "7,8,9", "--release", 2)
wait_for(lambda: site.status().get("erasable") == [2], "the history is copied")
site.stop(2)
site.program = KESTREL
for i in list(site.running):
    site.stop(i, how=signal.SIGTERM)
    site.start(i)
    assert site.ready(*site.running)
wait_for(lambda: "unless it is stored by replica 2" in str(site.status().get("advice")), "the growth is doubted")
site.start(2)
await_healthy(site, FIVE)
change(site, "--drop", 2)
site.stop(2)

code, said = site.cli("roster", "change", "--promote", "10,11")
assert code == 0 or "rules activate 4" in said, said
wait_for(lambda: site.run("rules", "show").count("2-5") == 5, "the voters can run rules 4")
site.run("rules", "activate", 4, "--deadline-ms", 60_000)
change(site, "--promote", "10,11")
await_healthy(site, (*FIVE, 10, 11))
assert site.pay(11, 1, 1)["verdict"] == "settled"
verdict(code == 0 and "the voters grew under rules 3")
