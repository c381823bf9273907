# Verdict under rules 3: holds (files)
"""A message with its parties' names is sent to a ledger whose rules have no details, by a file and by a connector.

Its payee would never learn whom to credit, so it is paid only once its sender has chosen that.
"""

from files_kit import Office, interbank, pacs_008, redated, tag, verdict
from hub_kit import Hub

office = Office(replicas=1).open()
office.vouches, hub = False, Hub(office, 1)


def message(name: str) -> str:
    return redated(pacs_008(name, [interbank(tag("EndToEndId", name) + tag("TxId", name), "7.00", 101, 1, 201, 2)]))


first, second = message("M-1"), message("M-2")
unasked = office.send("file", first, 1, "--settle")[0], hub.post(second, "settle=true")[0], office.gained(201)
asked = office.send("file", first, 1, "--settle --without-details")[0]
asked = asked, hub.post(second, "settle=true&without-details=true")[0], office.gained(201)
repeated = office.send("file", first, 1, "--settle")[0], hub.post(second, "settle=true")[0], office.gained(201)
verdict(
    unasked != (1, 422, 0) and f"unasked, they end as {unasked}",
    asked != (0, 200, 1400) and f"with the option, they end as {asked}",
    repeated != (0, 200, 1400) and f"their repeats end as {repeated}",
)
