# Verdict: holds (files)
"""The command of 0.3.0 pays a message while a connector runs. As soon as it has ended, the hub gives the connector a
copy with the same TxId and EndToEndId, and a new MsgId, UETR and CreDtTm.

Promised: nothing that an earlier release paid is paid again, and the connector takes a message as `file send` does.
But the connector read that command's payments only four times a second, and believed what it had read for 3 s.
A copy can miss that gap on a busy machine, so the case tries many. It first shows that a later copy is recognised.
"""

import time

from connector_kit import Connector, rent
from files_kit import Office, program_of, verdict

TRIES, BELIEVED_S = 100, 3


def is_paid_twice(number: int, pause_s: float) -> bool:
    before = office.gained(201)
    assert office.send_by_previous(rent("M", number), "--settle") == 0
    time.sleep(pause_s)
    hub.send(rent("N", number), "settle=true&format=json")
    return office.gained(201) - before > 700


office = Office(replicas=1)
office.previous = program_of("0.3.0")
hub = Connector(office.open(), 1)
assert hub.send(rent("N", 0), "settle=true&format=json") == (200, "settled")
assert not is_paid_twice(1, BELIEVED_S)
verdict(any(is_paid_twice(2 + nth, 0) for nth in range(TRIES)) and "a copy that comes at once is paid again")
