# Verdict: holds (found)
"""An order revokes an approver after the last backup, from another directory. The old disk beside the profile has it.

Promised (docs/signing.md, docs/backup.md): a listed approver does not count for the order to restore, and the list is
taken from the old disks too. What happens: `restore` checks the order before it reads those disks. It accepts the
revoked key's signature, and then lists that very key as revoked. With --control the order is submitted from here.
"""

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1, signed=True).open()
approvers = site.dir / "approvers"
revoked = site.run(f"key show {approvers}/approver-2.key").split()[2]
site.next_height()
site.run("backup --out backup")
(site.home / "cluster.toml").write_text((site.dir / "cluster.toml").read_text())
elsewhere = "" if IS_CONTROL else "--profile cluster.toml"
site.run(f"order submit {site.approved(f'member keys revoke 0 {revoked}')} {elsewhere} {PATIENT}")
site.next_height()
site.stop(0, how=15)

restore = site.giving_up(f"restore backup --dir new --replicas 1 --base-port {site.port}")
site.run(f"{restore} --propose order")
for approver in 1, 2:
    site.run(f"order approve order --key {approvers}/approver-{approver}.key")
code, said = site.attempt(f"{restore} --order order")
verdict(code == 0 and f"0:{revoked}" in said and "`restore` counted an approver that it names as revoked")
