# Verdict: fails (K18)
"""Nothing is archived. Once the replica's retention has passed a payment, a thief of the archiver's key raises the
floor.

Promised (docs/archive.md): "the replicas delete nothing that is not safely stored".
What happens: no replica can see an archive, so it takes that key's word.
"""

from desk import PATIENT
from known_kit import Site, new_id, transfer, verdict

site = Site(replicas=1, sets=["storage.retention_mib=1"]).open()
assert (paid := site.pay(0, 1, 777))["verdict"] == "settled"
theft = f"{site.raising_floor(site.next_height())} --key {site.keys}/archiver.key {PATIENT}"
for client in range(2, 62):
    requests = [{"seq": str(seq), "transfer": transfer(101, 102, 1, reference=new_id())} for seq in range(1, 501)]
    assert "answers" in site.api(0, "/v1/batches", {"client": str(client), "requests": requests})
verdict(site.attempt(theft)[0] == 0 and f"the floor has risen over block {paid['height']}, and there is no archive")
