"""Two observers beside a cluster, of which the second follows the first, and the faults that strike them.

No promise rests on an observer. So their faults strike at any time, whatever befalls the voters meanwhile.
"""

import json
import socket
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import permutations, product
from pathlib import Path
from random import Random
from threading import Event
from time import monotonic, sleep

from . import proxy
from .cluster import REPLICAS, Cluster, Replicas, reserve_port
from .contract import FIRST_OBSERVER
from .load import PATIENCE_S
from .neighbours import REVOCATION_BOUND_S
from .record import Note, Recorder
from .session import PROCESSES
from .signing import APPROVALS

OBSERVERS = range(FIRST_OBSERVER, FIRST_OBSERVER + 2)
ALL = range(OBSERVERS.stop)


def reserve_three_in_a_row() -> list[socket.socket]:
    while True:
        first = reserve_port()
        with suppress(OSError, OverflowError):
            return [first, *(reserve_port(first.getsockname()[1] + step) for step in (1, 2))]


class Observers(Replicas):
    def __init__(self, cluster: Cluster, random: Random) -> None:
        super().__init__(cluster.binary, cluster.out)
        self.random, self.recorder, self.over = random, Recorder(self.out, "observers"), Event()
        self.reservations = [reservation for _ in OBSERVERS for reservation in reserve_three_in_a_row()]
        self.ports = cluster.ports + [reservation.getsockname()[1] for reservation in self.reservations]
        listeners = {pair: socket.create_server(("127.0.0.1", 0)) for pair in product(OBSERVERS, REPLICAS)}
        for observer in OBSERVERS:
            self.add(observer)
            peers = [f"127.0.0.1:{listeners[observer, voter].getsockname()[1]}" for voter in REPLICAS]
            self.settings[observer] = [
                "peers=" + json.dumps(peers),
                "witness_dir=" + json.dumps(str(self.boot_marker(observer))),
            ]
        delays = {pair: random.uniform(0.003, 0.02) for pair in permutations(ALL, 2)}
        self.links = PROCESSES.RawArray("b", len(ALL) ** 2)
        self.proxy = PROCESSES.Process(target=proxy.serve, args=(listeners, self.ports[::3], delays, self.links))

    def add(self, observer: int) -> None:
        command: list[str | Path] = [self.binary, "observer", "add", "--profile", self.directory / "cluster.toml"]
        command += ["--port", str(self.ports[3 * observer])]
        command += ["--source", str(FIRST_OBSERVER)] if observer > FIRST_OBSERVER else []
        steps, order = [command], self.out / f"observer-{observer}.order"
        if approvers := sorted(self.directory.glob("approvers/*.key"))[:APPROVALS]:
            steps = [[*command, "--propose", order]]
            steps += [[self.binary, "order", "approve", order, "--key", key] for key in approvers]
            steps += [[self.binary, "order", "submit", order, "--profile", self.directory / "cluster.toml"], command]
        for step in steps:
            subprocess.run(step, check=True, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)

    def __enter__(self) -> "Observers":
        self.proxy.start()
        self.start(*OBSERVERS)
        return self

    @contextmanager
    def failing(self) -> Iterator[None]:
        """Strikes the observers for as long as the block runs. They must then come to serve by themselves."""
        self.must_serve()
        for observer in OBSERVERS:
            self.copy_disk(observer)
        with ThreadPoolExecutor() as pool:
            striking = pool.submit(self.strike)
            try:
                yield
            finally:
                self.over.set()
            striking.result()
        self.must_serve()

    def note(self, kind: str, text: str) -> None:
        self.recorder.note(Note(kind, text, monotonic(), monotonic()))

    def must_serve(self) -> None:
        deadline = monotonic() + PATIENCE_S
        while not (are_whole := all(map(self.whole, OBSERVERS))) and monotonic() < deadline:
            sleep(0.1)
        self.note("held" if are_whole else "broken", "the observers serve with their whole history")

    def strike(self) -> None:
        faults = list(product([self.crash, self.freeze, self.empty, self.send_back, self.exile], OBSERVERS))
        while True:
            for fault, observer in self.random.sample(faults, len(faults)):
                if self.over.wait(self.random.uniform(4, 10)):
                    return
                if (code := self.running[observer].poll()) is not None:
                    self.note("broken", f"observer {observer} stopped by itself, with code {code}")
                    return
                self.note("fault", f"observer {observer}: {fault.__name__}")
                fault(observer)

    def crash(self, observer: int) -> None:
        self.kill(observer)
        self.over.wait(self.random.uniform(0, 3))
        self.start(observer)

    def freeze(self, observer: int) -> None:
        self.pause(observer)
        self.over.wait(self.random.uniform(0.5, 4))
        self.resume(observer)

    def empty(self, observer: int) -> None:
        self.kill(observer)
        self.wipe(observer)
        self.start(observer)

    def send_back(self, observer: int) -> None:
        self.kill(observer)
        self.restore_disk(observer)
        self.start(observer)

    def exile(self, observer: int) -> None:
        """Cuts it off from the voters for longer than it may honour a revoked key."""
        self.set_links(observer, self.random.choice([proxy.HELD, proxy.BROKEN]))
        self.over.wait(REVOCATION_BOUND_S + 4)
        self.set_links(observer, proxy.OPEN)

    def set_links(self, observer: int, how: int) -> None:
        for voter in REPLICAS:
            self.links[observer * len(ALL) + voter] = self.links[voter * len(ALL) + observer] = how
