# Verdict: holds (known)
"""K5. The holder of the archiver's key raises the floor, although nothing has been archived.

Promised (docs/backup.md): that key frees no block that the replicas' settings keep, and by default none under a week
old. What happened: the replicas took the key's word for a payment that was seconds old.
"""

from desk import PATIENT
from known_kit import Site, new_id, transfer, verdict

site = Site(replicas=1).open()
assert (paid := site.pay(0, 1, 777))["verdict"] == "settled"
for setting in "", "storage.retention_days=1", "storage.retention_mib=1":
    site.stop(0)
    site.start(0, sets=setting.split())
    assert site.ready(0)
    theft = f"{site.raising_floor(site.next_height())} --key {site.keys}/archiver.key {PATIENT}"
    code, said = site.attempt(theft)
    if code == 0:
        verdict(f"the floor has risen over block {paid['height']}, and there is no archive")
    assert "frees no block" in said

# Once more than the retention follows those blocks, the same command is allowed.
for client in range(2, 62):
    requests = [{"seq": str(seq), "transfer": transfer(101, 102, 1, reference=new_id())} for seq in range(1, 501)]
    assert "answers" in site.api(0, "/v1/batches", {"client": str(client), "requests": requests})
site.run(theft)
site.run(f"{site.raising_floor(site.next_height())} --key {site.keys}/archiver.key {PATIENT}", exits=1)
verdict()
