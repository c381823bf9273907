# Verdict: holds (files)
"""A copy with a new UETR reaches the connector just after the command of 0.3.0 has paid its original. The copy is
refused, and the original is then sent again.

A repeat must say that the original has settled. But the connector claims the TxId for the copy's UETR, and the copy's
MsgId, before it learns of the payment, and either claim made the original a conflict.
A copy can miss that gap of about 250 ms, so the case tries many, at different moments between the connector's readings.
"""

import time

from connector_kit import Connector, rent
from files_kit import Office, program_of, verdict

TRIES, OPTIONS = 10, "settle=true&format=json"
office = Office(replicas=1)
office.previous = program_of("0.3.0")
hub = Connector(office.open(), 1)
assert hub.send(rent("N", 0), OPTIONS) == (200, "settled")
for number, name in enumerate(["N", "M"] * TRIES, 1):
    time.sleep(number % 10 * 0.025)
    assert office.send_by_previous(original := rent("M", number), "--settle") == 0
    assert hub.send(copy := rent(name, number), OPTIONS) == (409, "conflict")
    if hub.send(original, OPTIONS) != (200, "settled") or office.send("original.xml", original, 1, "--settle")[0]:
        verdict(f"the original is called a conflict, after a copy with the MsgId {name}-{number}")
    assert hub.send(copy, OPTIONS) == (409, "conflict")
    assert office.gained(201) == 700 * (1 + number)
verdict("")
