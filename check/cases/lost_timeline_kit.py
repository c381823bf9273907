"""After a recovery, a replica loses its log and both copies of its timeline before it has saved a snapshot."""

from collections.abc import Callable
from pathlib import Path

from known_kit import IS_CONTROL, Site, transfer, until, verdict


def start_after(lose: Callable[[Path], object]) -> None:
    """Ends the case, which holds if the replica serves again. `lose` is done to each copy, or with --control to one."""
    site = Site(replicas=3).open()
    assert site.pay(2, 1, 1)["verdict"] == "settled"
    site.stop(0, 1, 2)
    site.empty(0, 1)
    (slow := site.home / "slow").touch()
    site.start(0, 1)
    site.start(2, env={"LD_PRELOAD": site.shim("slow_snapshot"), "SLOW_SNAPSHOT": str(slow)})
    site.recover()
    payment = transfer(101, 205, 1, client=1, seq=2, reference="after-the-recovery")
    assert site.api(2, "/v1/transfers", payment)["verdict"] == "settled"
    until("the history", lambda: any(b"after-the-recovery" in it.read_bytes() for it in site.data(2).glob("history-*")))

    site.stop(2)
    site.reboot(2)
    for log in site.data(2).glob("log-*"):
        log.unlink()
    for name in ["timeline"] if IS_CONTROL else ["timeline", "copy-of-timeline"]:
        lose(site.data(2) / name)
    site.start(2)
    if site.ready(2):
        verdict()
    assert site.exits(2) == [78], "it runs, but does not serve"
    verdict(f"it exits with 78: {site.last_words(2)}")
