# Verdict: holds (reconciled)
"""A message has a `CreDtTm` with no offset, from a zone two hours east of its connector's. It is refused, a recovery
loses the refusal, and the same bytes are sent again. Once the hub names that recovery, it must be paid.
"""

import re
from datetime import UTC, datetime, timedelta

from after_recovery_kit import lose_two, post
from files_kit import Office, interbank, pacs_008, redated, tag, verdict
from hub_kit import Hub

office = Office(replicas=3).open()
hub = Hub(office, 1)
office.next_height()
office.api(2, "/v1/accounts/101")
office.stop(2)
transaction = interbank(tag("EndToEndId", "E-1") + tag("TxId", "T-1"), "1500000.00", 101, 1, 201, 2)
local = datetime.now(UTC).astimezone() + timedelta(hours=2)
message = redated(pacs_008("M-1", [transaction]), f"{local:%Y-%m-%dT%H:%M:%S}")
assert post(hub, message, "settle=true")[1] == "refused"
lose_two(office)
office.ask("transfer --from 102 --to 101 --amount 100000000", 1)
answer = post(hub, message, "settle=true&format=json")
if office.gained(201):
    verdict("a message that was refused before the recovery has settled after it")
option = re.search(r"after-recovery=\d+", answer[2])
assert option
verdict(post(hub, message, f"settle=true&{option[0]}")[1] != "settled" and "it is not paid once it is reconciled")
