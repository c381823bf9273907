# Verdict: holds (found)
"""Every disk is lost, and the replicas are started again on empty ones, as the runbook or systemd does. A backup is
restored.

Promised (`kestrel restore --help`): a backup is refused if a listed archive holds more.
What happens: the empty replicas can never serve, but they accept connections. The command exits with 0 and only warns.
With --control they are not started.
"""

from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3).open()
site.run("backup --out backup")
assert site.pay(0, 1, 777)["verdict"] == "settled"
site.run(f"archive --once --key {site.keys}/archiver.key --to archive")
site.stop(0, 1, 2)
site.empty(0, 1, 2)
if not IS_CONTROL:
    site.start(0, 1, 2)
    until("the replicas", lambda: "must answer" not in site.cli("recover", "--dir", site.dir)[1])
code, said = site.attempt("restore backup --dir new --replicas 3")
assert code == 0 or "holds later requests" in said
verdict(code == 0 and "beside a cluster that cannot serve, the restore gave up a payment that the listed archive holds")
