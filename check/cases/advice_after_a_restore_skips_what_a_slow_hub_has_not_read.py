# Verdict: holds (connector)
"""A bank is paid 1.00, 20.00 and 300.00, and a backup is taken. After a recovery that loses nothing, its hub reads and
books the first payment, and stops. The backup is then restored, and the hub's cursor gets 409. It does as the error
says.

Promised (docs/connector.md): "The error names the block from which to take back your bookings, and the cursor at which
to resume". docs/first-payment.md: "You then book everything once, whatever has crashed."
What happens: no block is known to be shared, so the error says to resume after the announced height. The cursor was
below that, so 320.00 are never booked. With --control there is no recovery.
"""

import re
import shutil
from decimal import Decimal

from files_kit import CONTROL, Office, verdict
from hub_kit import Hub

office = Office(replicas=3).open()
hub = Hub(office, 2)
first = int(office.ask("transfer --from 101 --to 201 --amount 100", 1)["height"])
office.next_height()
with hub.open("follow=false&format=json") as stream:
    cursor = re.findall(r"^id: (\S+)", stream.read().decode(), re.M)[-1]
for amount in 2000, 30000:
    office.run(f"transfer --from 101 --to 201 --amount {amount}", 1)
announced = int(office.ask("backup --out saved")["height"])
if not CONTROL:
    office.api(2, "/v1/accounts/101")
    office.stop(2)
    office.stop(0, 1)
    for replica in 0, 1:
        shutil.rmtree(office.data(replica))
    office.start(0, 1, 2)
    office.recover()
    hub.restart()
    cursor = hub.events()[0][2]
hub.kill()
office.stop(0, 1, 2)
for replica in range(3):
    shutil.rmtree(office.data(replica))
office.run(f"restore saved --dir new --replicas 3 --base-port {office.port} --give-up-after {announced}")
office.dir = office.home / "new"
office.directory()
office.found(is_restored=True)
hub = Hub(office, 2)
with hub.open(f"follow=false&cursor={cursor}") as answer:
    said = answer.read().decode()
print(f"The operator announces {announced}. The cursor {cursor} gets {answer.status}: {said[:500]}")
if answer.status == 409:
    whole = re.search(r"\b\d+:\d+\b", said)
    after = min(announced + 1, int(cursor.split(":")[0])) if "own cursor" in said else announced + 1
    cursor = whole[0] if whole else f"{after}:{re.findall('[0-9]+', said)[-1]}"
# It keeps the first payment only if that lies below the block at which it resumes.
booked = (first < int(cursor.split(":")[0])) + sum(
    Decimal(it["amount"]) for _, it, _ in hub.events(f"format=json&cursor={cursor}")
)
verdict(booked != 321 and f"the hub resumes at {cursor} and has booked {booked} EUR, of 321.00 that were paid")
