# Verdict: holds (restored-memory)
"""A machine's clock loses time while its only peer in touch reboots. Its process restarts before it meets that peer.

Promised (docs/runbooks.md): a replica that cannot tell a pause from a restore makes no majority. Only the
peer's wall clock gives it away, together with what the last process has saved. With --control no time is lost, and the
two must then settle.
"""

import contextlib
import http.client
import time

from known_kit import IS_CONTROL, RAW, Site, transfer, until, verdict

site = Site(replicas=3)
site.start_with_clocks(0, 1, 2)
site.bootstrap()
site.stop(2)
# These span several saves.
for seq in range(1, 6):
    assert site.pay(0, seq, 1)["verdict"] == "settled"
    time.sleep(1)
site.stop(0, 1)
stopped_at = time.monotonic()
site.reboot(1)
site.start_with_clocks(1)
settings = ["--config", site.dir / "replica-1/replica.toml", "--set", f'witness_dir="{site.memory}/a1"']
until("the vouch", lambda: site.cli("vouch", *settings)[0] == 0)
time.sleep(15)
site.clocks[0][RAW] = 0 if IS_CONTROL else int(1000 * (stopped_at - time.monotonic()))
site.start_with_clocks(0)


def has_doubted():
    return "restored from a snapshot" in (site.home / "0.log").read_text()


def settles():
    with contextlib.suppress(OSError, http.client.HTTPException):
        return site.call(0, "/v1/transfers", transfer(101, 205, 1, client=1, seq=6), 1).get("verdict") == "settled"


until("a payment or a doubt", lambda: has_doubted() or settles())
# A doubt can end.
watched_until = time.monotonic() + 3
while not IS_CONTROL and time.monotonic() < watched_until:
    time.sleep(0.5)
    if settles():
        verdict("the two settle a payment")
verdict(has_doubted() == IS_CONTROL and f"replica 0 has {'' if IS_CONTROL else 'not '}doubted its clock")
