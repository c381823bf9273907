# Verdict: holds (found)
"""An approver's key is revoked by an order after the last backup. `revocations` beside the profile lists it.

Promised (CHANGELOG.md): "The command line lists the keys that it revokes beside the profile, and `recover`, `restore`
and `open` heed that list", and "`open` repeats the revocations that are known to be lost". What happens: `restore`
drops the operator's entries unread. The revoked key counts for the orders to restore and to open, no command names it,
and it then approves an issue. With --control the backup is taken after the revocation.
"""

import uuid

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1, signed=True).open()
approvers = site.dir / "approvers"
revoked = site.run(f"key show {approvers}/approver-2.key").split()[2]


def approved_with_the_revoked_key(line):
    site.run(f"{line} --propose {(file := uuid.uuid4())}")
    for approver in 1, 2:
        site.run(f"order approve {file} --key {approvers}/approver-{approver}.key")
    return file


site.next_height()
if not IS_CONTROL:
    site.run("backup --out backup")
site.order(f"member keys revoke 0 {revoked}")
if IS_CONTROL:
    site.run("backup --out backup")
assert f" 0:{revoked}\n" in (site.dir / "revocations").read_text()
site.stop(0)

restore = site.giving_up(f"restore backup --dir new --replicas 1 --base-port {site.port}")
code, said = site.attempt(f"{restore} --order {approved_with_the_revoked_key(restore)}")
if code != 0:
    verdict()
site.dir, site.keys = site.home / "new", site.home / "new/keys"
site.start(0)
site.run("bootstrap --dir new")
said += site.attempt(f"open --dir new --order {approved_with_the_revoked_key('open --dir new')}")[1]
issue = approved_with_the_revoked_key("account issue 101 --amount 5000 --reference r")
is_issued = site.attempt(f"order submit {issue} {PATIENT}")[0] == 0
is_named = f"0:{revoked}" in said
verdict(is_issued and not is_named and "a key that is listed as revoked approved a restore, an opening and an issue")
