"""`kestrel export --follow` loads PostgreSQL through crashes, and its totals equal the trial balance."""

import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from cluster import KESTREL, PATIENCE_S, ROOT, Dev, dev
from kestrel import Accept, Linked, Offer, Reject, Transfer, Withdraw, close_day
from kestrel.v1 import operation_pb2

HOSTILE = ["=1+1", 'a,"b"', "\0", "\\.", "x\n\\.\n", "Zo\u00eb", ""]
TOTALS = """
select member,
       count(*) filter (where payer = member and payee <> member),
       coalesce(sum(paid) filter (where payer = member and payee <> member), 0),
       count(*) filter (where payee = member and payer <> member),
       coalesce(sum(paid) filter (where payee = member and payer <> member), 0),
       coalesce(sum(paid) filter (where payer is null), 0),
       coalesce(sum(paid) filter (where payee is null), 0)
from payments, (values (1), (2)) as members (member)
where paid > 0 and member in (payer, payee) and height <= (select height from payments where kind = 'close')
group by member order by member
"""


def until(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.05)


class Postgres:
    """A server of its own, on a socket in its own directory. It refuses to run as root."""

    def __init__(self, home: Path) -> None:
        self.home, self.user = home, "nobody" if os.geteuid() == 0 else None
        if self.user:
            shutil.chown(home, self.user)
        self.settings = {"PGHOST": str(home), "PGUSER": "test", "PGDATABASE": "postgres"}
        self._run("initdb", "--username=test", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync")

    def _run(self, program: str, *words: str) -> None:
        [*_, path] = sorted(Path("/usr/lib/postgresql").glob(f"*/bin/{program}"))
        # With `user=`, Python would fork, which gRPC's threads do not survive.
        as_user = ["runuser", "--user", self.user, "--"] if self.user else []
        subprocess.run([*as_user, path, "--pgdata=data", *words], cwd=self.home, check=True)

    def start(self) -> None:
        self._run("pg_ctl", "start", "--log=log", f"--timeout={PATIENCE_S}", "-o", f"-k {self.home} -h ''")

    def crash(self) -> None:
        self._run("pg_ctl", "stop", "--mode=immediate", f"--timeout={PATIENCE_S}")

    def ask(self, query: str) -> list[list[str]]:
        command = ["psql", "--no-psqlrc", "-At", "-c", query]
        done = subprocess.run(command, env=os.environ | self.settings, capture_output=True, text=True, check=False)
        return [line.split("|") for line in done.stdout.splitlines()]

    def rows(self) -> int:
        return sum(int(count) for [count] in self.ask("select count(*) from payments"))


@pytest.fixture
def postgres() -> Iterator[Postgres]:
    # Only there can another user reach it, and is the socket's path short enough.
    with tempfile.TemporaryDirectory(dir="/tmp") as home:
        server = Postgres(Path(home))
        server.start()
        try:
            yield server
        finally:
            server.crash()


class Loader:
    """Starts the shipped loader again whenever it has ended, as a service manager would."""

    def __init__(self, cluster: Dev, postgres: Postgres) -> None:
        self._home = cluster.home
        self._settings = os.environ | postgres.settings | {"PATH": f"{KESTREL.parent}:{os.environ['PATH']}"}
        self.process = self._start()

    def _start(self) -> "subprocess.Popen[bytes]":
        command = [sys.executable, str(ROOT / "deploy/export/load_postgres.py"), "--follow", "--from-height", "1"]
        return subprocess.Popen(command, cwd=self._home, env=self._settings, start_new_session=True)

    def tend(self) -> bool:
        if self.process.poll() is not None:
            self.kill()
            self.process = self._start()
        return True

    def kill(self) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()


def traffic(cluster: Dev, stop: threading.Event) -> int:
    """Returns how many rows it has caused, once all its offers have ended."""
    draw, rows = random.Random(1), 0
    with cluster.client(1) as bank, cluster.client(2) as payee, cluster.client(0) as operator:
        while not stop.is_set():
            some = [
                Transfer(101, 201, draw.randint(1, 9), draw.choice(HOSTILE), draw.randbytes(300)) for _ in range(50)
            ]
            ids = [uuid.uuid4() for _ in some]
            bank.pay_batch([(id, Offer(it, 3_600_000)) for id, it in zip(ids, some, strict=True)])
            payee.answer_batch([Accept(1, id) for id in ids[:40]] + [Reject(1, id, "AC04") for id in ids[40:]])
            link = Linked((Transfer(101, 102, 2), Transfer(102, 201, 1)))
            others = [Offer(some[0], 1), link, Transfer(101, 201, 2**64 - 1), some[1]]
            bank.pay_batch([(uuid.uuid4(), it) for it in others])
            payee.pay(uuid.uuid4(), payee.received(ids[0], 1).returning("FOCR", 1))
            payee.pay(uuid.uuid4(), Withdraw(201, 3))
            operator.pay(uuid.uuid4(), operation_pb2.Admin(issue=operation_pb2.Issue(account=101, amount=1000)))
            rows += 100 + 6 + 3
        until(lambda: not any(True for _ in bank.offers(freshness="linearizable")))
    return rows


def test_totals_equal_the_trial_balance_after_each_part_has_crashed(tmp_path: Path, postgres: Postgres) -> None:
    with dev(tmp_path, 3) as cluster, cluster.client(0) as operator, ThreadPoolExecutor() as pool:
        loader, stop = Loader(cluster, postgres), threading.Event()
        caused = pool.submit(traffic, cluster, stop)

        def kill_exporter() -> None:
            pid = loader.process.pid
            for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
                with suppress(ProcessLookupError):
                    os.kill(int(child), signal.SIGKILL)

        def crash_postgres() -> None:
            postgres.crash()
            postgres.start()

        def load_more() -> None:
            before = postgres.rows()
            until(lambda: loader.tend() and (postgres.rows() > before or caused.done()))

        try:
            for fault in kill_exporter, loader.kill, crash_postgres, lambda: os.kill(cluster.pids[0], signal.SIGKILL):
                load_more()
                fault()
            load_more()
            stop.set()
            rows = caused.result() + 1
            assert operator.submit(1, 1, close_day("2026-01-05")).settled
            until(lambda: loader.tend() and postgres.ask("select 1 from payments where kind = 'close'"))
        finally:
            stop.set()
            loader.kill()

        assert postgres.rows() == rows
        expected = [
            [it.member, it.sent.count, it.sent.sum, it.received.count, it.received.sum, it.issued, it.withdrawn]
            for it in operator.trial_balance("2026-01-05").positions
            if it.member in (1, 2) and it.currency == "EUR"
        ]
        assert [list(map(int, row)) for row in postgres.ask(TOTALS)] == expected
        offers = "select count(*) from payments where kind = 'offer'"
        ends = "select count(*) from payments where kind in ('accepted', 'rejected', 'expired')"
        assert postgres.ask(offers) == postgres.ask(f"{offers} and length(details) = 300") == postgres.ask(ends)
