# Verdict: fails (found)
"""A cluster requires members' certificates, and the operator keeps its own elsewhere. A restore is rehearsed.

Promised (docs/backup.md): "It only warns of that while an old voter serves members, as in a rehearsal".
What happens: it is refused. Cause: `is_running` (cli/src/backup/restore.rs) takes a refused ping for a stopped replica.
With --control the certificate is in keys/.
"""

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1, init=["--member-certificates"]).open()
site.run("backup --out backup")
site.ask("transfer --from 101 --to 201 --amount 1", 1)
site.run(f"archive --once --key {site.keys}/archiver.key --to archive")
if not IS_CONTROL:
    (site.keys / "operator.pem").rename("operator.pem")
verdict(site.attempt("restore backup --dir new --replicas 1")[0] != 0 and "a rehearsal is refused")
