# Verdict: holds (files)
"""A connector is killed after it has registered some messages, and before it has paid them. The command of 0.3.0 then
pays a copy of each, and the hub at once repeats the message at a second connector.

A repeat must look for such a copy up to the present, and not only up to its first registration.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from connector_kit import Connector, rent
from files_kit import Office, program_of, redated, verdict
from kestrel import Client, Profile

COUNT, QUERY = 10, "settle=true&format=json"
office = Office(replicas=1).open()
office.previous = program_of("0.3.0")
doomed, second = Connector(office, 1), Connector(office, 1)
assert doomed.send(rent("A", -1), QUERY) == second.send(rent("A", -2), QUERY) == (200, "settled")
feed = Client(Profile.load(office.dir / "cluster.toml"), office.key(1).read_text(), 60).feed()


def send_in_vain(message: str) -> None:
    with contextlib.suppress(OSError):
        doomed.send(message, QUERY)


# A message from a fast clock waits for its date after it is registered.
due = datetime.now(UTC) + timedelta(seconds=12)
messages = [redated(rent("N", it), due.isoformat()) for it in range(COUNT)]
pool, names = ThreadPoolExecutor(COUNT), 0
pool.map(send_in_vain, messages)
while names < COUNT:
    names += sum("'message 1 " in repr(it.sent) for it in feed.next())
doomed.kill()
time.sleep(max(0, (due - datetime.now(UTC)).total_seconds()))

twice = 0
for nth, message in enumerate(messages):
    before = office.gained(201)
    assert office.send_by_previous(rent("M", nth), "--settle") == 0
    second.send(message, QUERY)
    twice += office.gained(201) - before > 700
verdict(twice > 0 and f"{twice} of {COUNT} were paid by both")
