# Verdict: holds (reconciled)
"""A pacs.008 that a recovery has lost is sent to the connector again, which answers with a pacs.002.

Promised (docs/files.md): the conflict names the timeline to give as after-recovery. With --control the answer is JSON.
"""

from after_recovery_kit import lose_two, post
from files_kit import CONTROL, Office, interbank, pacs_008, redated, tag, verdict
from hub_kit import Hub

office = Office(replicas=3).open()
office.api(2, f"/v1/accounts/101?token={office.next_height()}")
office.stop(2)
hub, query = Hub(office, 1), "settle=true" + "&format=json" * CONTROL
message = redated(pacs_008("M", [interbank(tag("EndToEndId", "E") + tag("TxId", "T"), "7.00", 101, 1, 201, 2)]))
assert post(hub, message, query)[1] == "settled"
lose_two(office)
code, _, said = post(hub, message, query)
assert code == 409
timeline = office.api(0, "/v1/clients/0")["timeline"]
verdict(timeline not in said and "the conflict names neither the option nor the timeline")
