# Verdict: fails (files)
"""A copy with a new UETR reaches the connector just after the command of 0.3.0 has paid its original. The copy is
refused, and the hub then sends the original again.

A repeat should say that the original has settled, as it does if the copy comes later. But the connector has claimed the
TxId for the copy's UETR before it learns of the payment, so the original is a conflict. Nothing is paid twice.
A copy can miss that gap of about 250 ms, so the case tries many, at different moments between the connector's readings.
"""

import time

from connector_kit import Connector, rent
from files_kit import Office, program_of, verdict

TRIES, OPTIONS = 200, "settle=true&format=json"


def is_barred(number: int) -> bool:
    time.sleep(number % 10 * 0.025)
    assert office.send_by_previous(original := rent("M", number), "--settle") == 0
    assert hub.send(rent("N", number), OPTIONS) == (409, "conflict")
    answer = hub.send(original, OPTIONS)
    assert answer in [(200, "settled"), (409, "conflict")] and office.gained(201) == 700 * (1 + number)
    return answer != (200, "settled")


office = Office(replicas=1)
office.previous = program_of("0.3.0")
hub = Connector(office.open(), 1)
assert hub.send(rent("N", 0), OPTIONS) == (200, "settled")
verdict(any(is_barred(1 + nth) for nth in range(TRIES)) and "the original of a refused copy is called a conflict")
