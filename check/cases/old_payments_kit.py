"""What the cases about an observer's old payments share."""

import os
import signal
import sys
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cluster import PATIENCE_S
from desk import PATIENT
from kestrel import Client, Profile, Transfer
from operator_kit import Operator, until

CONTROL = "--control" in sys.argv
OBSERVER, DAY_S = 7, 86_400
SEGMENT_BLOCKS = 2048  # Only whole segments of the index outlast a restart.
QUICK = ["tuning.block_interval_us=200"]


def receipt_of(place: Any) -> str:
    return f"/v1/receipts/{place.height}/{place.position}"


class Scheme(Operator):
    def client(self, member: int, **options: Any) -> Client:
        profile = Profile.load(self.dir / "cluster.toml")
        return Client(profile, self.key(member).read_text(), **{"deadline_s": PATIENCE_S} | options)

    def pay_singly(self, count: int) -> list[tuple[str, Any]]:
        """Member 1 pays member 2 so often, each time in a block of its own. Gives each id with its place."""
        with self.client(1) as payer:
            ids = [str(uuid.uuid4()) for _ in range(count)]
            return [(it, payer.pay(it, Transfer(101, 201, 5)).place) for it in ids]

    def register_observer(self) -> None:
        self.run(f"observer add --host 127.0.0.1 --port {self.port + 3 * OBSERVER} {PATIENT}")

    def expire_all(self, *copies: str) -> None:
        """Archives all that there is, and raises the floor above it."""
        top, copies = self.next_height(), copies or ("archive",)
        self.archive_once(" ".join(f"--to {it}" for it in copies))
        self.run(f"floor raise --to {top} --kept-in {copies[0]} {PATIENT}")

    def serve_archive(self, *copies: object, sets: tuple[str, ...] = (), **options: Any) -> None:
        """Starts the observer again, with these copies of the archive."""
        if OBSERVER in self.running:
            self.stop(OBSERVER, how=signal.SIGTERM)
        names = ",".join(f'"{it}"' for it in copies or [self.home / "archive"])
        self.start(OBSERVER, sets=[f"storage.archive=[{names}]", *sets], **options)
        assert self.ready(OBSERVER)

    def await_floor(self, place: Any, replica: int = OBSERVER) -> None:
        until("the floor", lambda: self.api(replica, f"/v1/header?height={place.height}").get("code") == "too_old")

    def has_receipt(self, place: Any) -> bool:
        return "finality" in self.call(OBSERVER, receipt_of(place), None, 0)

    def await_old(self, place: Any) -> None:
        """Waits until the observer gives the receipt of a place that the voters call too old."""
        self.await_floor(place)
        until("an old receipt", lambda: self.has_receipt(place), 3 * PATIENCE_S)

    def watch_index(self, name: str = "history-0000000000.index") -> Callable[[], bool]:
        """Gives a test of whether this file of the observer's index has since been deleted."""
        file = self.dir / f"replica-{OBSERVER}/archive-index/{name}"
        until(name, file.exists)
        held = os.open(file, os.O_RDONLY)
        return lambda: os.fstat(held).st_nlink == 0

    def while_floor_passes(self, read: Callable[[], Any]) -> Any:
        """Holds up a read of the voter's history until the floor has passed every block, and gives its result."""
        self.stop(0, how=signal.SIGTERM)
        [blocks], hold, held = self.data(0).rglob("history-*.blocks"), self.home / "hold", self.home / "held"
        # A start gives the growing segment the next serial.
        blocks = blocks.with_stem(f"history-{int(blocks.stem.split('-')[1]) + 1:010}")
        shim = {"HOLD_PATH": str(blocks), "HOLD_FILE": str(hold), "HELD_FILE": str(held)}
        self.start(0, env=shim | {"LD_PRELOAD": self.library("hold_open")})
        assert self.ready(0)
        hold.touch()
        with ThreadPoolExecutor() as pool:
            result = pool.submit(read)
            try:
                until("the read to begin", held.exists)
                place = self.pay_singly(2)[0][1]
                self.raise_floor(place.height + 1)
                self.await_floor(place, 0)
            finally:
                held.unlink(missing_ok=True)
            return result.result()

    def print_errors(self) -> None:
        print(*[it for it in (self.home / f"{OBSERVER}.log").read_text().splitlines() if "ERROR" in it][-4:], sep="\n")

    def travel(self, days: float) -> None:
        """Restarts the voter with its clock so many days ahead, and confirms that date."""
        self.stop(0, how=signal.SIGTERM)
        self.start(0, skew_s=int(days * DAY_S))
        date = time.strftime("%Y-%m-%d", time.gmtime(time.time() + days * DAY_S))
        until("the date", lambda: self.cli("date", "confirm", date)[0] == 0)
        assert self.ready(0)
