# Verdict: holds (found)
"""An approver is revoked after the last backup. The operator's script restores and opens with --json.

Promised (P22; docs/runbooks.md): --json means the same as the text, and `open` names a key that it cannot revoke.
What happens: only the text has that warning, in `restore`, `recover` and `open`. With --json it is on neither stream,
and each exits with 0. With --control the commands write text.
"""

import shutil

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1, signed=True).open()
revoked = site.run(f"key show {site.dir}/approvers/approver-2.key").split()[2]
site.next_height()
site.run("backup --out backup")
site.order(f"member keys revoke 0 {revoked}")
site.stop(0)

form = "" if IS_CONTROL else "--json"
restore = site.giving_up(f"restore backup --dir new --replicas 1 --base-port {site.port}")
said = site.run(f"{restore} --order {site.approved(restore)} {form}")
shutil.copytree(site.dir / "approvers", "new/approvers")
site.dir, site.keys = site.home / "new", site.home / "new/keys"
site.start(0)
site.run("bootstrap --dir new")
opening = f"open --dir new --order {site.approved('open --dir new')} {form}"
assert f"--with-key 0:{revoked}" in site.run(opening, exits=1)
assert f"0:{revoked}" in site.run(f"{opening} --with-key 0:{revoked}")
assert revoked in site.run("member show 0").splitlines()[1].split("revoked")[0]
is_named = any(it in said for it in (f" 0:{revoked}", f'"0:{revoked}"', f'"key":{revoked}'))
verdict(not is_named and "a revoked approver is in force again, and no command has said so")
