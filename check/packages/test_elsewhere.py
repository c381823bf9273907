"""The wheel and `cargo install`, away from the repository."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from roots import KESTREL, PATIENCE_S, REPOSITORY, run

INSTALL = ["cargo", "install", "--locked", "--git", REPOSITORY.as_uri(), "kestrel-cli"]
PAY = f"""
from pathlib import Path
from kestrel import Client, Profile, Transfer

key = Path("kestrel-dev/keys/member-1.key").read_text()
with Client(Profile.load("kestrel-dev/cluster.toml"), key, {PATIENCE_S}) as bank:
    bank.receipt(bank.submit(1, 1, Transfer(101, 201, 2500)).place)
"""


def assert_pays(program: Path, home: Path, *payer: object) -> None:
    """Starts seven replicas in `home`, on a network of their own. The command `payer` must pay account 201."""
    dev = 'ip link set lo up && exec "$0" dev --signed --json'
    with subprocess.Popen(["unshare", "--net", "sh", "-c", dev, program], cwd=home, stdout=subprocess.PIPE) as cluster:
        try:
            assert cluster.stdout and len(json.loads(cluster.stdout.readline())["pids"]) == 7
            beside = "nsenter", "--net", "--target", cluster.pid
            run(*beside, *payer, cwd=home)
            read = run(*beside, program, "balance", 201, "--json", "--deadline-ms", PATIENCE_S * 1000, cwd=home)
            assert json.loads(read)["account"]["balance"] == "100002500"
        finally:
            cluster.terminate()


def test_the_wheel_pays_with_only_the_dependencies_that_it_declares(tmp_path: Path) -> None:
    python = tmp_path / "venv/bin/python"
    run(sys.executable, "-m", "venv", tmp_path / "venv")
    source = f"git+{REPOSITORY.as_uri()}#subdirectory=clients/python"
    run(python, "-m", "pip", "wheel", "--no-deps", source, cwd=tmp_path)
    run(python, "-m", "pip", "install", *tmp_path.glob("*.whl"))
    assert_pays(Path(shutil.copy(KESTREL, tmp_path)), tmp_path, python, "-I", "-c", PAY)


def test_cargo_finds_the_one_program_at_a_git_url(tmp_path: Path) -> None:
    """Asked for a missing program, Cargo resolves the dependencies, lists the programs, and builds nothing."""
    command = [*INSTALL, "--root", ".", "--target-dir", ".", "--bin", "none"]
    listing = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert listing.stderr.partition("available bin targets:")[2].split() == ["kestrel"], listing.stderr


@pytest.mark.skipif("KESTREL_CARGO_INSTALL" not in os.environ, reason="a second release build: `.ci/run cargo-install`")
def test_the_program_that_cargo_installs_pays(tmp_path: Path) -> None:
    run(*INSTALL, "--root", tmp_path, cwd=tmp_path, timeout_s=7200)
    transfer = f"transfer --from 101 --to 201 --amount 2500 --client 1 --seq 1 --deadline-ms {PATIENCE_S * 1000}"
    assert_pays(tmp_path / "bin/kestrel", tmp_path, tmp_path / "bin/kestrel", *transfer.split())
