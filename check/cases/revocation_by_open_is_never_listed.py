# Verdict: holds (found)
"""A key is revoked, a restore loses that, and `open` revokes it again. Then the new cluster is restored in its turn.

Its backup was taken just after `bootstrap`. Promised (docs/runbooks.md): "the command line lists each key that it
revokes with that profile". What happens: `restore` does not carry `revocations` over, and `open` lists nothing and
deletes `lost-revocations`. So the key pays. With --control the operator revokes it by hand before `open`.
"""

import shutil

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1).open()
payment = f"transfer --from 101 --to 901 --amount 5 {PATIENT}"


def restore(backup, name):
    site.stop(0)
    shutil.rmtree(site.data(0))
    site.run(site.giving_up(f"restore {backup} --dir {name} --replicas 1 --base-port {site.port}"))
    shutil.copy(site.key(1), f"{name}/keys")
    site.dir, site.keys = site.home / name, site.home / name / "keys"
    site.start(0)
    site.run(f"bootstrap --dir {name}")


site.next_height()
site.run("backup --out first")
site.ask("member keys revoke 1 1")
restore("first", "new")
site.run("backup --out second")
if IS_CONTROL:
    site.ask("member keys revoke 1 1")
site.run("open --dir new")
assert site.attempt(payment, 1)[0] != 0
restore("second", "newer")
site.run("open --dir newer")
verdict(site.attempt(payment, 1)[0] == 0 and "a key that the command line has revoked twice pays")
