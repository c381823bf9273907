"""The minimal client, as a process of its own that can import only code generated from proto/."""

import os
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from cluster import FUNDS, PATIENCE_S, ROOT, Dev, dev

from kestrel import Transfer
from kestrel.v1 import operation_pb2 as wire

EXAMPLE = ROOT / "clients/minimal/pay.py"


@contextmanager
def minimal(cluster: Dev, key: str) -> Iterator["subprocess.Popen[str]"]:
    generated, proto = cluster.home / "generated", ROOT / "proto"
    # An empty package of that name hides the installed client.
    (generated / "kestrel").mkdir(parents=True, exist_ok=True)
    (generated / "kestrel/__init__.py").touch()
    outputs = [f"--python_out={generated}", f"--grpc_python_out={generated}"]
    files = map(str, proto.glob("kestrel/v1/*.proto"))
    protoc = [sys.executable, "-m", "grpc_tools.protoc", f"-I{proto}"]
    subprocess.run([*protoc, *outputs, *files], check=True)
    (cluster.home / "key").write_text(key)
    with subprocess.Popen(
        [sys.executable, EXAMPLE, "kestrel-dev/cluster.toml", "key", "7"],
        cwd=cluster.home,
        env=os.environ | {"PYTHONPATH": str(generated)},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        watchdog = threading.Timer(PATIENCE_S, process.kill)
        watchdog.start()
        try:
            yield process
        finally:
            watchdog.cancel()
            process.kill()


def lines(seqs: range) -> str:
    """Each transfer's amount tells of its number, so that a mix-up shows in the balance."""
    return "".join(f"{seq} 101 201 {seq % 100 + 1}\n" for seq in seqs)


def departures(log: str) -> list[int]:
    return [int(line.split()[-1]) for line in log.splitlines() if line.startswith("leaving")]


def test_it_is_under_a_hundred_lines() -> None:
    assert len(EXAMPLE.read_text().splitlines()) < 100


@pytest.mark.parametrize("first", [signal.SIGKILL, signal.SIGSTOP])
def test_it_pays_once_past_a_killed_and_a_paused_gateway(tmp_path: Path, first: int) -> None:
    """Each fault comes in the middle of a third of the transfers, and the next third follows it."""
    third, faults = 20_000, [first, signal.SIGKILL + signal.SIGSTOP - first]
    with dev(tmp_path, replicas=5) as cluster, minimal(cluster, cluster.key(1)) as process:
        assert process.stdin and process.stdout and process.stderr
        answers = list[str]()
        try:
            for gateway, fault in enumerate(faults):
                process.stdin.write(lines(range(gateway * third, (gateway + 1) * third)))
                process.stdin.flush()
                while len(answers) < gateway * third + third // 2:
                    answers.append(process.stdout.readline())
                    assert answers[-1], process.stderr.read()
                os.kill(cluster.pids[gateway], fault)
            process.stdin.write(lines(range(2 * third, 3 * third)))
            process.stdin.close()
            answers += process.stdout.readlines()
        finally:
            os.kill(cluster.pids[faults.index(signal.SIGSTOP)], signal.SIGCONT)
        log = process.stderr.read()
        assert process.wait() == 0, log
        left = departures(log)
        assert len(left) >= 2 and left == [nth % 5 for nth in range(len(left))], "in turn"
        seqs, verdicts, places = zip(*map(str.split, answers), strict=True)
        assert sorted(map(int, seqs)) == list(range(3 * third))
        assert set(verdicts) == {"VERDICT_SETTLED"} and len(set(places)) == 3 * third
        with cluster.client(1) as bank:
            paid = sum(seq % 100 + 1 for seq in range(3 * third))
            assert bank.balance(101, "linearizable").balance == FUNDS - paid
            for seq, place in list(zip(seqs, places, strict=True))[::500]:
                status = bank.status(7, int(seq))
                assert status and status.decision.place == tuple(map(int, place.split(":")))


def test_it_sends_again_just_what_a_retry_names(cluster: Dev) -> None:
    """With two ranges of used numbers allowed, 4 and 6 must wait until the gaps are closed."""
    with cluster.client(0) as operator:
        narrow = wire.SetLimits(member=1, ranges_max=2)
        assert operator.submit(8, 1, wire.Admin(set_limits=narrow)).settled
    with minimal(cluster, cluster.key(1)) as process:
        output, log = process.communicate(lines(range(0, 8, 2)) + lines(range(1, 8, 2)))
    seqs = [int(line.split()[0]) for line in output.splitlines()]
    assert sorted(seqs) == list(range(8)) and output.count("VERDICT_SETTLED") == 8, log
    assert seqs.index(4) > seqs.index(1)


def test_it_gives_up_on_a_bad_key(cluster: Dev) -> None:
    with minimal(cluster, "nonsense") as process:
        output, log = process.communicate(lines(range(1)))
    assert (process.returncode, output) == (1, ""), log


def test_it_passes_over_a_blank_line(cluster: Dev) -> None:
    with minimal(cluster, cluster.key(1)) as process:
        output, log = process.communicate(lines(range(1)) + "\n \r\n" + lines(range(1, 3)))
    assert (process.returncode, output.count("VERDICT_SETTLED")) == (0, 3), log


@pytest.mark.parametrize("bad", ["1 101 201", "1 101 201 1.50", "1 101 201 -1"])
def test_it_answers_all_before_a_bad_line_and_then_fails(cluster: Dev, bad: str) -> None:
    with minimal(cluster, cluster.key(1)) as process:
        output, log = process.communicate(f"{lines(range(1))}{bad}\n{lines(range(2, 4))}")
    assert (process.returncode, output.count("VERDICT_SETTLED")) == (1, 1), log
    assert "line 2" in log.splitlines()[-1]


def test_a_number_that_closes_a_gap_gets_past_one_that_is_over_bound(cluster: Dev) -> None:
    with cluster.client(0) as operator, cluster.client(1) as bank:
        narrow = wire.SetLimits(member=1, ranges_max=2)
        assert operator.submit(8, 1, wire.Admin(set_limits=narrow)).settled
        bank.submit_batch(7, [(seq, Transfer(101, 201, 1)) for seq in (10, 12)])
    with minimal(cluster, cluster.key(1)) as process:
        output, log = process.communicate(lines(range(1, 12, 10)))
    assert output.count("VERDICT_SETTLED") == 2, log
