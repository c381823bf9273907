# Verdict: holds (found)
"""An archiver ran once, and its key has been revoked. Later a faulty release certifies other results, and is rolled
back after a snapshot has passed them. The faulty release is this build with one letter of one hash's name changed.

Promised (docs/runbooks.md): "with no archiver, `status` calls the cluster degraded after a majority has been rolled
back past a snapshot". What happens: it is called healthy, and nothing will ever execute those blocks again.
Cause: `note_rollback` (server/src/admin/diagnosis/mod.rs) goes by `is_archived`, which one mark sets for ever.
With --control no archiver has ever run.
"""

from cluster import KESTREL
from desk import PATIENT
from known_kit import IS_CONTROL, Site, until, verdict

ALL, NAME, INTERVAL = range(3), b"kestrel seal v1", 20
site = Site(replicas=3, sets=[f"storage.snapshot_interval_blocks={INTERVAL}"]).open()
if not IS_CONTROL:
    site.run(f"archive --once --key {site.keys}/archiver.key --to archive")
site.run(f"member keys revoke 0 4000000000 {PATIENT}")
assert NAME in KESTREL.read_bytes()
faulty = site.home / "faulty-release"
faulty.write_bytes(KESTREL.read_bytes().replace(NAME, NAME[:-1] + b"2"))
faulty.chmod(0o755)


def install(program):
    site.stop(*ALL)
    site.start(*ALL, program=program)
    assert site.ready(*ALL)


def pass_by_snapshots(height):
    def has_passed(i):
        return any(int(it.name.split("-")[-1]) >= height + 2 * INTERVAL for it in site.data(i).glob("snapshot-*[0-9]"))

    # A read makes an empty block, on which both releases agree.
    until("the snapshots", lambda: site.balance(0) and all(map(has_passed, ALL)), seconds=120, pause_s=0)


def judgement():
    status = site.status()
    asks = any("`kestrel audit`" in it for it in status.get("advice", ()))
    return "audit" if asks else status.get("health") == "healthy" and "healthy"


pass_by_snapshots(site.newest_height())
install(faulty)
pass_by_snapshots(wrong := int(site.pay(0, 1, 777)["height"]))
install(KESTREL)
is_healthy = until("a judgement", judgement) == "healthy"
assert site.attempt("backup --out backup")[0] or site.attempt("audit backup")[0]
verdict(is_healthy and f"the cluster is called healthy, although this build cannot reproduce block {wrong}")
