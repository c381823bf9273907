# Verdict: holds (core)
"""A funding order has settled, and is submitted again while no majority is up.

A repeat whose first run may have settled must end with 5. This one ends with 1, as if nothing had been paid.
With `--control` the majority stays up.
"""

from disks_kit import CONTROL, OPENING, Site, verdict

site = Site(signed=True).found()
order = site.home / "order.json"
site.run("account", "issue", 101, "--amount", 500, "--reference", "RTGS-1", "--propose", order)
for approver in 1, 2:
    site.run("order", "approve", order, "--key", site.dir / f"approvers/approver-{approver}.key")
site.run("order", "submit", order)
assert site.balance(0) == OPENING + 500

if not CONTROL:
    site.stop(1, 2)
code, said = site.cli("order", "submit", order, "--json", "--deadline-ms", 30_000 if CONTROL else 2000)
print(code, said)
verdict(code not in (0, 5) and f"the repeat of an order that has issued money exits with {code}, and not 5")
