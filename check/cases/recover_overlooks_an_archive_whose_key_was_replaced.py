# Verdict: holds (found)
"""The second archiver's key is replaced: the operator adds a new one, and revokes the old. One voter stops. The
archiver restarts with its new key, and stores a payment. Then the other two disks are lost.

Promised (docs/archive.md): "Each archive records its archivers' keys, so a second one must be named too". The stated
limit excuses only an archive "whose archiver first ran after the disk ends". The disk that is left has this one's mark.
What happens: `recover` exits with 0, and gives the payment up without a word about the second archive.
Cause: `FinalState::archivers` (ledger/src/final_state.rs) leaves out a revoked key, and `Marks::is_marked` counts only
if no archive at all is named. With --control the old key is not revoked.
"""

import shutil

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
(site.home / "elsewhere").mkdir()
shutil.copy(site.dir / "cluster.toml", "elsewhere")
site.run(f"member keys add 0 --archiver --out elsewhere/old.key {PATIENT}")
second = "archive --once --profile elsewhere/cluster.toml --to second --key elsewhere/"
site.run(second + "old.key")
site.run(f"archive --once --key {site.keys}/archiver.key --to first")
site.run(f"member keys add 0 --archiver --out elsewhere/new.key {PATIENT}")
if not IS_CONTROL:
    old = (site.home / "elsewhere/old.key").read_text().split("_")[2]
    site.run(f"member keys revoke 0 {old} {PATIENT}")
assert site.pay(2, 1, 1)["verdict"] == "settled"
site.stop(2, how=15)
assert site.pay(0, 2, 777)["verdict"] == "settled"
acknowledged = site.balance(0)
site.run(second + "new.key")
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2)
code, said = site.attempt(f"recover --dir {site.dir} --continue-from {site.offered_height()}")
if code:
    assert "--without-archive 0:" in said
    said = site.run(f"recover --dir {site.dir} --continue-from {site.offered_height()} --archive second", exits=1)
    assert "MORE THAN THIS RECOVERY" in said and "--without-archive 0:" not in said
    verdict()
site.run(f"open --dir {site.dir}")
verdict(site.balance(0) != acknowledged and "recover gave up a payment that the second archive holds, unnamed")
