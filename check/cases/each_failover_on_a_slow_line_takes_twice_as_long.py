# Verdict: holds (found)
"""A member with a line of 1 Mbit/s pays batches of 1,000, each in about a second. Twice, the two replicas of seven
that it is connected to hang for a while.

Promised (P72, ledger.proto): the client leaves a silent gateway after 0.2 to 4 s. What happens: the first batch has
made the client suspect its line, and each true failure doubles its patience. It waits for 12 s, and next for up to
24 s. A third wait would outlast its deadline. With --control the line is a hundred times as fast.
"""

import signal
import subprocess
import time
import uuid

from files_kit import CONTROL, Office, verdict
from kestrel import Client, Profile, Transfer
from rust_kit import ThinLine

SIZE, PATIENCE_S = 1_000, 10
office = Office(sets=["execution.threads=1"]).open()
line = ThinLine(office, 100_000 if CONTROL else 1_000)


def pay(bank: Client) -> tuple[float, int]:
    began = time.monotonic()
    ends = bank.pay_batch([(uuid.uuid4(), Transfer(101, 201, 1, uuid.uuid4().hex)) for _ in range(SIZE)])
    took_s, answered = time.monotonic() - began, sum(not isinstance(it, Exception) for it in ends)
    print(f"{answered} payments are answered after {took_s:.1f} s")
    return took_s, answered


def connected() -> list[int]:
    sockets = subprocess.check_output(["ss", "-Htn", "state", "established"], text=True).split()
    return [i for i in range(7) if f"127.0.0.1:{office.client_port(i)}" in sockets]


with Client(Profile.load(line.profile), office.key(1).read_text()) as bank:
    for _ in range(3):
        assert pay(bank)[1] == SIZE
    waits = []
    for _ in range(2):
        give_up_at = time.monotonic() + 30
        while len(used := connected()) > 2:
            assert time.monotonic() < give_up_at, used
            time.sleep(0.2)
        for i in used:
            office.running[i].send_signal(signal.SIGSTOP)
        assert office.ready(*set(range(7)) - set(used))
        waits.append(round(pay(bank)[0]))
        for i in used:
            office.running[i].send_signal(signal.SIGCONT)
        assert office.ready(*used)
        for _ in range(3):
            assert pay(bank)[1] == SIZE
verdict(max(waits) > PATIENCE_S and f"beside five sound replicas, the failovers took {waits} s")
