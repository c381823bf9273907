# Verdict: holds (found)
"""A member on a fast line prefers observers. A site loses power, with both observers and its two nearest voters.

Promised (P161, P159): the client falls back to the voters, and an observer's failure "holds up nothing". What happens:
the lost observers count as signs of a thin line, so one balance waits 12 s or more for the dead. With --control the
observers have been killed instead.
"""

import signal
import subprocess
import time

from files_kit import CONTROL, verdict
from kestrel import Client, Profile, Unknown
from operator_kit import Operator

OBSERVERS = 7, 8
office = Operator(sets=["execution.threads=1"]).open()
for i in OBSERVERS:
    office.add_observer(i)


def connected() -> list[int]:
    sockets = subprocess.check_output(["ss", "-Htn", "state", "established"], text=True).split()
    return [i for i in range(7) if f"127.0.0.1:{office.client_port(i)}" in sockets]


with Client(Profile.load(office.dir / "cluster.toml"), office.key(2).read_text(), prefer_observers=True) as bank:
    bank.balance(201)
    time.sleep(3)
    give_up_at = time.monotonic() + 30
    while len(used := connected()) > 2:
        assert time.monotonic() < give_up_at, used
        time.sleep(0.2)
    bank.balance(201)
    for i in *OBSERVERS, *used:
        office.running[i].send_signal(signal.SIGKILL if CONTROL and i in OBSERVERS else signal.SIGSTOP)
    time.sleep(0.5)
    began = time.monotonic()
    try:
        bank.balance(201)
    except Unknown as error:
        print(error)
    print(f"That took {(took_s := time.monotonic() - began):.1f} s")
verdict(took_s > 10 and f"beside five sound voters, one balance took {took_s:.0f} s")
