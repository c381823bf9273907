# Verdict: holds (K32)
"""A key is revoked from another machine. The replicas that executed that lose their data, and keep their settings.

Promised (docs/guarantees.md): a revoked key settles nothing after its revocation. What happened: only the directory
of the command that revoked it listed the key, so it paid again after a recovery, and after a restore.
"""

from desk import PATIENT
from known_kit import Site, until, verdict

site = Site(replicas=3).open()
site.next_height()
site.run("backup --out backup")
assert site.balance(2)
site.stop(2)
site.ask("member keys revoke 1 1")
(site.dir / "revocations").unlink()
lists = [site.dir / f"replica-{i}/revocations" for i in (0, 1)]
until("the replicas' lists", lambda: all(it.exists() and " 1:1\n" in it.read_text() for it in lists))
site.stop(0, 1)
site.empty(0, 1)
site.run(site.giving_up(f"restore backup --dir new --replicas 1 --base-port {site.port}"))


def has_paid():
    site.next_height()
    return site.attempt(f"transfer --from 101 --to 201 --amount 777 {PATIENT}", 1)[0] == 0


site.start(0, 1, 2)
site.recover()
after_recovery = has_paid()
site.stop(0, 1, 2)
site.dir = site.home / "new"
site.start(0)
site.run("bootstrap --dir new")
site.run("open --dir new")
verdict(after_recovery and "the key paid after a recovery", has_paid() and "the key paid after a restore")
