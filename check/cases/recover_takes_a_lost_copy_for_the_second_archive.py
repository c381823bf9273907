# Verdict: holds (found)
"""The first archiver writes two copies, and a second archiver has its own key and store. Only the second holds the last
payment. Two disks of three are lost, and so is one copy of the first archive, which the operator gives up as advised.

Promised (docs/runbooks.md): "Each archiver's key that has marked the ledger needs an archive, or `--without-archive
0:KEY`". What happens: no run names the second archive, and `recover` exits with 0 and gives the payment up.
Cause: in `Marks::unaccounted` (cli/src/archive/marks.rs) any location that cannot be read excuses one key, whichever
archive it is a copy of. With --control the copy is not lost.
"""

import shutil

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
(site.home / "elsewhere").mkdir()
shutil.copy(site.dir / "cluster.toml", "elsewhere")
site.run(f"member keys add 0 --archiver --out elsewhere/second.key {PATIENT}")
second = "archive --once --profile elsewhere/cluster.toml --key elsewhere/second.key --to second"
site.run(second)
site.run(f"archive --once --key {site.keys}/archiver.key --to first-a --to first-b")
assert site.pay(2, 1, 1)["verdict"] == "settled"
site.stop(2)
assert site.pay(0, 2, 777)["verdict"] == "settled"
acknowledged = site.balance(0)
site.run(second)
site.stop(0, 1)
site.empty(0, 1)
if not IS_CONTROL:
    shutil.rmtree("first-b")
site.start(0, 1, 2)
recover = f"recover --dir {site.dir} --continue-from {site.offered_height()}"
said = site.run(recover, exits=1)
if "--without-archive 0:" in said:
    verdict()
assert f"--without-archive {site.home}/first-b" in said
code, said = site.attempt(f"{recover} --without-archive {site.home}/first-b")
if code:
    assert "--without-archive 0:" in said
    verdict()
site.run(f"open --dir {site.dir}")
verdict(site.balance(0) != acknowledged and "recover gave up a payment that the second archive holds, unnamed")
