# Verdict: holds (K35)
"""The only disk that is left has lost its sealed snapshot, and the floor has passed the genesis.

Promised (docs/architecture.md): a snapshot from another machine is believed only with a certified seal. What happened:
the emptied replicas took that disk's snapshot, whose rows anyone with a backup could have forged.
"""

from known_kit import Site, new_id, transfer, until, verdict

site = Site(replicas=3, sets=["storage.snapshot_interval_blocks=20", "storage.retention_mib=1"]).open()
first = site.data(2) / "history-0000000000.blocks"
for client in range(2, 8):
    requests = [{"seq": str(seq), "transfer": transfer(101, 102, 1, reference=new_id())} for seq in range(1, 501)]
    assert "answers" in site.api(0, "/v1/batches", {"client": str(client), "requests": requests})
assert site.balance(2) and first.exists()
site.raise_floor(site.next_height())
until("the deletion", lambda: site.balance(2) and not first.exists() and (site.data(2) / "seal").exists())


def snapshots():
    return sorted(site.data(2).glob("snapshot-[0-9]*"))


# It keeps the last two, and the sealed one.
later = f"snapshot-{int(site.next_height()) + 20:020}"
until("two later snapshots", lambda: site.balance(2) and sum(it.name > later for it in snapshots()) >= 2, pause_s=0)
balance = site.balance(2)
site.stop(0, 1, 2)
site.empty(0, 1)
# The later ones may still need its rows.
for older in (it for it in snapshots() if it.name <= later):
    older.rename(older.with_name(older.name.replace("-", "-layer-")))
site.start(0, 1, 2)

recover = f"recover --dir {site.dir} --continue-from {site.offered_height()}"
running = site.spawn(recover)
log = site.home / "0.log"
until("a refusal or the end", lambda: running.poll() is not None or "trust_snapshot_of=2" in log.read_text())
if running.poll() == 0:
    verdict("the recovery took a snapshot that nothing proves")
running.kill()
site.stop(0, 1)
site.start(0, 1, sets=["storage.trust_snapshot_of=2"])
site.recover()
verdict(site.balance(0) != balance and "the disk that the operator vouches for is not recovered")
