# Verdict: holds (files)
"""Release 0.4.0 pays 20,000 rows for a member. After the upgrade, a pain.001 of one row with no id must not have the
gateway send all of them to the connector, which takes megabytes.
"""

import uuid
from pathlib import Path

from files_kit import Office, credit, now, pain_001, redated, verdict
from hub_kit import Hub

office, rows = Office("0.4.0", replicas=1).open(), "".join(f"101,201,0.01,R-{row}\n" for row in range(20_000))
options = f"--message-id rows --total 200.00 --created {now()}"
assert office.send_by_previous("from,to,amount,reference\n" + rows, options) == 0
office.upgrade(5)
hub = Hub(office, 1)


def loopback_bytes() -> int:
    """A case has a network of its own."""
    [line] = [it for it in Path("/proc/net/dev").read_text().splitlines() if "lo:" in it]
    return int(line.partition(":")[2].split()[0])


def traffic() -> int:
    name, before = uuid.uuid4().hex, loopback_bytes()
    assert hub.post(redated(pain_001(name, 101, 1, [credit("7.00", 202, 2, name)])), quiet=True)[:2] == (200, "settled")
    return loopback_bytes() - before


print(least := min(traffic() for _ in range(3)), "bytes")
verdict(least > 500_000 and f"one row takes {least} bytes of traffic")
