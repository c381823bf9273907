# Verdict: holds (known)
"""One replica of three is down. Another moves with its disk to a host that has been up for longer, and is vouched for.

Hoped for: the two settle payments. What happens: the third takes that uptime for time that it has lost itself, and
restarts as if it had been paused. With --control the peer comes back on its own host.
"""

import contextlib
import http.client

from known_kit import IS_CONTROL, RAW, Site, transfer, until, verdict

site = Site(replicas=3)
site.start_with_clocks(0, 1, 2)
site.bootstrap()
site.stop(2)
assert site.pay(0, 1, 1)["verdict"] == "settled"
site.stop(1)
site.reboot(1)
site.clocks[1][RAW] = 0 if IS_CONTROL else 3_600_000
site.start_with_clocks(1)
settings = ["--config", site.dir / "replica-1/replica.toml", "--set", f'witness_dir="{site.memory}/a1"']
until("the vouch", lambda: site.cli("vouch", *settings)[0] == 0)


def has_doubted():
    return "restored from a snapshot" in (site.home / "0.log").read_text()


def settles():
    with contextlib.suppress(OSError, http.client.HTTPException):
        return site.call(0, "/v1/transfers", transfer(101, 205, 1, client=1, seq=2), 1).get("verdict") == "settled"


until("a payment or a doubt", lambda: has_doubted() or settles())
verdict(has_doubted() and "a replica that was never paused has restarted for lost time")
