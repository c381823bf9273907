# Verdict: holds (known)
"""A faulty release certifies other results, and is rolled back after a snapshot has passed them. No archiver runs.

Hoped for: a replica stops, or `kestrel status` tells of it. What happens: the cluster is called healthy.
The faulty release is this build with one letter of one hash's name changed. With --control an archiver runs.
"""

from cluster import KESTREL
from known_kit import IS_CONTROL, Site, until, verdict

ALL, NAME, INTERVAL = range(3), b"kestrel seal v1", 20
site = Site(replicas=3, sets=[f"storage.snapshot_interval_blocks={INTERVAL}"]).open()
assert NAME in KESTREL.read_bytes()
faulty = site.home / "faulty-release"
faulty.write_bytes(KESTREL.read_bytes().replace(NAME, NAME[:-1] + b"2"))
faulty.chmod(0o755)


def install(program):
    site.stop(*ALL)
    site.start(*ALL, program=program)
    return site.ready(*ALL)


def has_passed_it(i):
    return any(int(it.name.split("-")[-1]) >= wrong + 2 * INTERVAL for it in site.data(i).glob("snapshot-*[0-9]"))


assert install(faulty)
wrong = int(site.pay(0, 1, 777)["height"])
# A read makes an empty block, on which both releases agree.
until("the snapshots", lambda: site.balance(0) and all(map(has_passed_it, ALL)), seconds=120, pause_s=0)
if not install(KESTREL):
    verdict()
if IS_CONTROL:
    verdict(site.attempt("archive --once --to archive")[0] != 65 and "the archiver raises no alarm")


def judgement():
    status = site.status()
    return status.get("health") == "healthy" or any("`kestrel audit`" in it for it in status.get("advice", ()))


until("a judgement", judgement)
if site.status()["health"] != "healthy":
    assert site.attempt("backup --out backup")[0] or site.attempt("audit backup")[0]
    for i in ALL:
        (site.dir / f"replica-{i}/rolled-back").unlink()
    until("the operator's word to count", lambda: site.status().get("health") == "healthy")
    verdict()
verdict(f"the cluster is called healthy, although this build cannot reproduce block {wrong}")
