# Verdict: holds (found)
"""A backup is restored on a machine that has only the profile and keys, while the old cluster runs and has paid more.

Promised (docs/backup.md): `restore` refuses if a voter that answers holds later requests, or may. The cluster requires
members' certificates. A backup with no request after it needs no option, although the voter has more blocks.
"""

import json
import shutil
import signal

from known_kit import Site, verdict

site = Site(replicas=1, init=["--member-certificates"]).open()
end = site.ask("backup --out backup")["height"]
shutil.copytree(site.keys, "apart/keys")
shutil.copy(site.dir / "cluster.toml", "apart")
restore = "restore backup --replicas 1 --profile apart/cluster.toml --key apart/keys/operator.key --dir"
assert int(site.ask("floor show")["newest"]) > end
report = json.JSONDecoder().raw_decode(site.run(f"{restore} whole --json"))[0]
assert (report["compared_with"], report["gave_up"]) == (["the running replica 0"], [])

site.ask("transfer --from 101 --to 201 --amount 1", 1)
restore += " new --deadline-ms 2000"
site.running[0].send_signal(signal.SIGSTOP)
assert "It may be paused" in site.run(restore, exits=1)
site.running[0].send_signal(signal.SIGCONT)
assert site.ready(0)
for lacking, words in [("", "holds later requests"), ("operator.pem", "may hold"), ("operator.key", "may hold")]:
    if lacking:
        (site.home / "apart/keys" / lacking).unlink()
    code, said = site.attempt(restore)
    if code == 0:
        verdict("the restore gave up a payment that a running voter holds")
    assert f"the running replica 0 {words}" in said
assert "GIVES UP" in site.run(f"{restore} --give-up-after {end}")
verdict()
