# Verdict: holds (connector)
"""Sixteen threads of a hub send one pacs.008 after another, and the connector gets SIGTERM, as at `systemctl restart`.

Promised (crates/connect/src/lib.rs): it "serves until `stop` ends, and then finishes the messages that are under way".
What happens: the stop ends the task that reads the feed, for which each pacs.008 waits after its claims. So those
hang for the five seconds of the drain, with the port closed, and then get no answer. With --control the hub sends JSON.
"""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

from files_kit import CONTROL, Office, interbank, pacs_008, redated, tag, verdict
from hub_kit import Hub, payment

hub = Hub(Office(replicas=1).open(), 1)


def send() -> float:
    """How long the message waited that got no answer."""
    for _ in range(100_000):
        id, begun = uuid.uuid4(), time.time()
        message = redated(
            pacs_008(id.hex, [interbank(tag("EndToEndId", "E") + tag("UETR", id), "0.01", 101, 1, 201, 2)])
        )
        try:
            hub.post(payment("offer", str(id), "0.01", 101, 201) if CONTROL else message, quiet=True)
        except (OSError, HTTPException):
            break
    return time.time() - begun


hung = 0
for _ in range(3):
    with ThreadPoolExecutor(16) as threads:
        waits = [threads.submit(send) for _ in range(16)]
        time.sleep(2)
        hub.process.terminate()
        hub.process.wait()
    hung += sum(it.result() > 4 for it in waits)
    hub.start()
verdict(hung and f"in three stops beside a sound ledger, {hung} messages hung for five seconds and got no answer")
