# Verdict: holds (K20)
"""An observer is down while its cluster is rolled back to 0.3.0 just at the end of rules 2, and is upgraded again.

Promised (docs/versions.md): a cluster upgrades one replica at a time.
What happens: the upgraded observer fetches the block that 0.3.0 certified without the change, and stops as diverged.
With --control the first upgrade is left out.
"""

from cluster import KESTREL
from disks_kit import OPENING, verdict
from rollback_kit import found, upgrade_and_roll_back

OBSERVER = 7
site = found()
site.run("observer", "add", "--host", "127.0.0.1", "--port", site.port + 3 * OBSERVER)
site.start(OBSERVER)
assert site.ready(OBSERVER)
site.stop(OBSERVER)
upgrade_and_roll_back(site)
site.start(0, OBSERVER, program=KESTREL)
assert site.ready(0) and site.pay(0, 3, 1)["verdict"] == "settled"
if not site.ready(OBSERVER):
    verdict(f"the upgraded observer stops: {site.last_words(OBSERVER)[:60]}")
verdict(site.balance(OBSERVER) != OPENING - 3 and "the observer shows a wrong balance")
