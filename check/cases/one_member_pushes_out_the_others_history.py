# Verdict: fails (K74)
"""K74. History is retained by size, and one member writes more than that, within its default limits.

Promised (docs/limits.md): "nothing that one member uses is missing for another". What happens: another member's
payment leaves the replicas when it is seconds old. With --control the first member writes little.
"""

from known_kit import IS_CONTROL, new_id, transfer, verdict
from operator_kit import Bucket, Operator

bucket, desk = Bucket(), Operator(replicas=1, sets=["storage.retention_mib=1"]).open()
paid = int(desk.next_height())
desk.archive_once(options := "--to s3://b/a --keep-mib 1")
for client in range(1 if IS_CONTROL else 100):
    requests = [{"seq": str(seq), "transfer": transfer(101, 102, 1, reference=new_id())} for seq in range(1, 501)]
    assert "answers" in (said := desk.api(0, "/v1/batches", {"client": str(client + 1), "requests": requests})), said
desk.archive_once(options)
verdict(desk.floor() > paid and "one member has pushed another's new payment off the replicas")
