# Verdict: holds (found)
"""The operator keeps a copy of the cluster's directory, and later adds an observer. Two disks of three are lost, and so
is the operator's machine. The observer runs, and holds the last payment. The operator recovers with the kept copy.

Promised (docs/runbooks.md): `recover` reports an observer that "holds more, or does not answer". The disk that is left
has the observer and its address in the ledger's roster. What happens: `recover` never asks it, exits with 0, and gives
the payment up.
Cause: `ask_observers` (cli/src/recover/observers.rs) knows only the observers of the profile and of the last handover.
With --control the profile is the present one.
"""

import shutil

from known_kit import IS_CONTROL, Site, until, verdict
from operator_kit import Operator

site = Site(replicas=3).open()
shutil.copy(site.dir / "cluster.toml", "kept.toml")
Operator.add_observer(site, 7)
assert site.pay(2, 1, 1)["verdict"] == "settled"
site.stop(2)
assert site.pay(0, 2, 777)["verdict"] == "settled"
acknowledged = site.balance(0)
until("the observer", lambda: site.balance(7) == acknowledged)
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2)
if not IS_CONTROL:
    shutil.copy("kept.toml", site.dir / "cluster.toml")
code, said = site.attempt(f"recover --dir {site.dir} --continue-from {site.offered_height()}")
if code:
    assert "--without-observer 7" in said
    verdict()
site.attempt(f"open --dir {site.dir}")
verdict(site.balance(0) != acknowledged and "recover gave up a payment that a running observer holds")
