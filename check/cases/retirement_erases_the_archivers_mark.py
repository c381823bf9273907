# Verdict: holds (found)
"""An archiver on another machine has marked the ledger. The operator then retires its own clients from some number up.
Later two disks of three are lost, and only the archive holds the last payment.

Promised (docs/archive.md): by the mark, `recover` and `restore` "refuse until it is named or given up". What happens:
the retirement erases the mark with no warning, and `recover` gives the payment up.
Cause: `FinalState::is_archived` (ledger/src/final_state.rs) asks `is_used`, which is false for a retired client, and
`member retire-clients` spares only the clients of files. With --control nothing is retired.
"""

import shutil

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
(site.home / "elsewhere").mkdir()
profile = shutil.copy(site.dir / "cluster.toml", "elsewhere")
site.run(archive := f"archive --once --profile {profile} --key {site.keys}/archiver.key --to archive")
if not IS_CONTROL:
    site.run(f"member retire-clients 0 --first {2**53} --last {2**64 - 1} {PATIENT}")
assert site.pay(2, 1, 1)["verdict"] == "settled"
site.stop(2)
assert site.pay(0, 2, 777)["verdict"] == "settled"
site.run(archive)
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2)
code, said = site.attempt(f"recover --dir {site.dir} --continue-from {site.offered_height()}")
assert code == 0 or "--without-archive" in said
verdict(code == 0 and "recover gave up a payment that the archive holds")
