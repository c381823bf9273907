# Verdict: holds (found)
"""A replica's process is stopped. Meanwhile three peers move to other hosts in turn, and each recovers.

Later the other three crash, and the stopped process goes on. Four trusted replicas are in touch, and no clock is wrong.
Promised: any four trusted replicas in touch settle (P36), and a stopped process causes no restart (P95).
What happens: it takes the new hosts' uptimes for lost time, gives up its boot marker, and the ledger stalls.
With --control the three only reboot.
"""

import time

from known_kit import IS_CONTROL, RAW, Site, transfer, verdict

site = Site()
site.start_with_clocks(*range(7))
site.bootstrap()
assert site.pay(3, 1, 1)["verdict"] == "settled"
time.sleep(3)
with site.paused(3):
    for i in 4, 5, 6:
        site.stop(i)
        site.reboot(i)
        uptime_ms = 3_600_000 * (not IS_CONTROL)
        site.clocks[i][RAW] = uptime_ms - int(1000 * time.clock_gettime(time.CLOCK_MONOTONIC_RAW))
        site.start_with_clocks(i)
        assert site.ready(i)
    assert site.pay(6, 2, 1)["verdict"] == "settled"
    time.sleep(10)
    site.stop(0, 1, 2)


def settles():
    answers = site.post_in_background(4, transfer(101, 205, 1, client=1, seq=3))
    time.sleep(1)
    return any(it.get("verdict") == "settled" for it in answers)


has_settled = any(settles() for _ in range(30))
print(site.status().get("summary"))
has_doubted = "restored from a snapshot" in (site.home / "3.log").read_text()
assert has_settled or has_doubted
verdict(has_doubted and f"a sound replica restarted, and the ledger {'settles' if has_settled else 'stalls'}")
