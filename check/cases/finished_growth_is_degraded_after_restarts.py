# Verdict: holds (found)
"""Three voters grow to five and release one. The status says that it may be erased, and it is. All restart in turn.

What happens: the cluster is degraded for good, and the status says that old disks could undo the growth, and to start
the erased replica. With --control nobody restarts.
"""

import time
import urllib.request

from core_kit import admit, await_healthy, change
from known_kit import IS_CONTROL, Site, until, verdict

site, VOTERS = Site(replicas=3).open(), (0, 1, 7, 8, 9)
admit(site, 7, 8, 9)
print(change(site, "--promote", "7,8,9", "--release", 2))
await_healthy(site, VOTERS)
until("an erasable replica", lambda: site.status().get("erasable") == [2])
time.sleep(3)
print(urllib.request.urlopen(f"http://127.0.0.1:{site.client_port(2) + 1}/replaceable").read())
site.stop(2)
site.empty(2)
time.sleep(6)
for i in () if IS_CONTROL else VOTERS:
    print(f"Before replica {i} restarts:", site.status().get("health"))
    site.stop(i)
    site.start(i)
    assert site.ready(*VOTERS)
    time.sleep(2)
time.sleep(10)
status = site.status()
print(status["health"], status["advice"])
verdict("could undo" in str(status["advice"]) and "a growth that was finished is called unsafe")
