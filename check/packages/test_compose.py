"""The commands of the Dockerfile and of compose.yaml make a cluster that settles payments, and keeps them."""

import json
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from containers import Compose, Image
from roots import PATIENCE_S, REPOSITORY, run

OPENING_BALANCE = 100_000_000
PATIENTLY = f"--json --deadline-ms {PATIENCE_S * 1000}"


@pytest.fixture(scope="module")
def image(tmp_path_factory: pytest.TempPathFactory) -> Image:
    return Image(tmp_path_factory.mktemp("image") / "root")


@pytest.fixture
def compose(image: Image, tmp_path: Path) -> Iterator[Compose]:
    """A new cluster, on which one payment was sent straight after `up`."""
    with ExitStack() as cleanup:
        compose = Compose(image, tmp_path, cleanup)
        compose.up()
        assert pay(compose) == 2500
        compose.wait("bootstrap")
        yield compose


def pay(compose: Compose) -> int:
    """Pays 2,500, and returns all that the payee has received."""
    compose.run("cli", f"transfer --from 101 --to 201 --amount 2500 {PATIENTLY}")
    return int(json.loads(compose.run("cli", f"balance 201 {PATIENTLY}"))["account"]["balance"]) - OPENING_BALANCE


def wait_until_all_serve(compose: Compose) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while True:
        status = json.loads(compose.exec("replica-0", "kestrel status --json"))
        if [report and report["serving"] for report in status.get("replicas", [])] == [True] * 7:
            return
        assert time.monotonic() < deadline, status
        time.sleep(0.2)


def test_a_stopped_replica_drains_and_its_boot_marker_outlives_its_container(compose: Compose) -> None:
    compose.signal("replica-3", signal.SIGTERM)
    compose.wait("replica-3")
    assert "drained=true" in compose.log("replica-3")
    assert pay(compose) == 5000
    compose.start("replica-3")
    wait_until_all_serve(compose)
    assert "trusted: its witness" in compose.log("replica-3")


def test_the_ledger_outlives_all_containers_and_one_replicas_volume(compose: Compose) -> None:
    compose.kill_all()
    shutil.rmtree(compose.volume("replica-5"))
    compose.up()
    compose.wait("bootstrap")
    wait_until_all_serve(compose)
    assert pay(compose) == 5000


def test_no_second_cluster_is_created_when_the_operators_volume_is_lost(compose: Compose) -> None:
    key = (compose.volume("replica-0") / "signing.key").read_text()
    compose.kill_all()
    shutil.rmtree(compose.volume("operator"))
    compose.up()
    wait_until_all_serve(compose)
    assert "Nothing was changed" in compose.log("init")
    assert (compose.volume("replica-0") / "signing.key").read_text() == key


def test_a_replica_reads_its_containers_memory_limit(compose: Compose) -> None:
    compose.kill_all()
    compose.services["replica-0"]["mem_limit"] = "1"
    compose.start("replica-0")
    assert compose.running["replica-0"].wait(PATIENCE_S) == 78
    assert "its control group allows 0 MiB" in compose.log("replica-0")


def test_the_builder_is_given_every_crate_and_the_right_compiler() -> None:
    given = [REPOSITORY / line[1:] for line in (REPOSITORY / ".dockerignore").read_text().split() if line[0] == "!"]
    for crate in json.loads(run("cargo", "metadata", "--no-deps", "--format-version=1", cwd=REPOSITORY))["packages"]:
        assert any(map(Path(crate["manifest_path"]).is_relative_to, given)), crate["name"]
        assert f"FROM rust:{crate['rust_version']}-bookworm" in (REPOSITORY / "Dockerfile").read_text()
