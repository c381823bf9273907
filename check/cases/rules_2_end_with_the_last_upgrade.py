# Verdict: holds (upgrade)
"""A ledger of rules 2 runs on 0.3.0, with an observer and an archiver. Its voters are upgraded one at a time.

Until the last, the rules stay, and a voter can be rolled back. Then rules 3 begin with no command. Each program of
0.3.0 that meets that block must stop or raise an alarm, and go on from its own files once it is upgraded.
"""

import itertools
import os
import signal

import cluster
import operator_kit
from cluster import KESTREL
from disks_kit import OPENING, Site, wait_for

PREVIOUS, VOTERS, OBSERVER = os.environ["KESTREL_PREVIOUS"], (0, 1, 2), 7
cluster.RULES = "2"
site, seqs = Site(PREVIOUS, init=["--bearer-only"]).found(), itertools.count(1)
site.run("observer", "add", "--host", "127.0.0.1", "--port", site.port + 3 * OBSERVER)
site.start(OBSERVER)
assert site.ready(OBSERVER)


def archive_with(program):
    operator_kit.KESTREL = program
    return operator_kit.Archiver(site, f"--to {site.home}/archive --flush-ms 100")


def header_at(height):
    return site.api(0, f"/v1/header?height={height}")["header"]


def pay():
    """Returns the header of a new payment's block."""
    answer = site.pay(0, next(seqs), 1)
    assert answer["verdict"] == "settled", answer
    return header_at(answer["height"])


def install(program, i):
    site.stop(i, how=signal.SIGTERM)
    site.start(i, program=program)
    assert site.ready(i), site.log(i)[-2000:]


archiver = archive_with(PREVIOUS)
for program, i in (KESTREL, 0), (KESTREL, 1), (PREVIOUS, 1), (KESTREL, 1):
    install(program, i)
    assert (header := pay())["next_rules"] == 2
archiver.reach("executed_height", header["height"])
assert not archiver.report()["alarms"] and site.ready(OBSERVER)

install(KESTREL, 2)
site.program = KESTREL
wait_for(lambda: pay()["rules"] == 3, "rules 2 have ended")
lifted = next(it for it in itertools.count(int(header["height"])) if header_at(it)["next_rules"] == 3)

assert site.exits(OBSERVER, seconds=60) == [65], site.log(OBSERVER)[-2000:]
install(KESTREL, OBSERVER)
site.stop(1, how=signal.SIGTERM)
site.start(1, program=PREVIOUS)
assert site.exits(1, seconds=60) == [65], site.log(1)[-2000:]
install(KESTREL, 1)
wait_for(lambda: pay() and archiver.report()["alarms"], "the old archiver has raised its alarm")
archiver.kill()
site.run("archive", "resolve", lifted, "--from", site.home / "archive")
archiver = archive_with(KESTREL)
archiver.reach("executed_height", pay()["height"])
assert not archiver.report()["alarms"], archiver.report()

paid = next(seqs) - 1
assert [site.balance(i) for i in (*VOTERS, OBSERVER)] == [OPENING - paid] * 4
site.run("audit", site.home / "archive")
print("holds")
