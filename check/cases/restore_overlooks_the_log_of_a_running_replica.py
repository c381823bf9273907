# Verdict: holds (found)
"""A backup is taken, and payments are then acknowledged. One follower has logged them, but is behind with their
execution, when all three stop. The other two disks are lost. The survivor runs again on its own machine, so its disk is
not beside the profile. The operator restores the backup.

Promised (backup.md): `restore` refuses if "a running replica holds later requests, or cannot be read". With --control
the follower has kept up. Either way `recover` then shows that the survivor held every payment.
"""

from known_kit import IS_CONTROL, Site, transfer, until, verdict

site = Site(replicas=3, sets=["tuning.place_leader=false", "tuning.election_timeout_ms=1000"])
site.start(0, 1, 2, host="b")
site.bootstrap()
slow, *_ = site.followers()
lost = [i for i in range(3) if i != slow]
site.stop(slow)
site.start(slow, host="b", sets=[] if IS_CONTROL else ["execution.slowdown_ns=40000000"])
assert site.ready(slow) and all(site.balance(i) for i in range(3))
site.run("backup --out backup")

requests = [
    {"seq": str(seq), "transfer": transfer(101, 201, 1, reference="after-the-backup")} for seq in range(1, 1001)
]
answer = site.api(lost[0], "/v1/batches", {"client": "77", "requests": requests})
assert str(answer).count("'settled'") == 1000, answer
until("the log", lambda: any(b"after-the-backup" in it.read_bytes() for it in site.data(slow, "b").glob("log-*")))
assert not IS_CONTROL or site.balance(slow)
site.stop(0, 1, 2)
site.start(slow, host="b")
until("the survivor", lambda: "stalled" in site.cli("status", "--config", site.dir / f"replica-{slow}/replica.toml")[1])

code, said = site.cli("restore", "backup", "--lost", ",".join(map(str, lost)), "--dir", "new", "--replicas", 3)
print(code, said)
assert code == 0 or "later requests" in said

site.start(*lost, host="c")
site.recover()
assert site.gained(201) == 1000
claim = [it for it in said.splitlines() if it.startswith("No later request")]
verdict(
    code == 0 and f"restore exits with 0 and drops 1,000 acknowledged payments that `recover` keeps. It says: {claim}"
)
