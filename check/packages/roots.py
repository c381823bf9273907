"""Debian systems in directories, and commands that see nothing else of this machine's files or processes."""

import os
import shlex
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
TARGET = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target")
KESTREL = TARGET / "release/kestrel"
# Only a failing test ever waits this long.
PATIENCE_S = 120


def run(*command: object, cwd: Path | None = None, timeout_s: int = 900) -> str:
    """Runs a command that must succeed, and returns its standard output."""
    words = list(map(str, command))
    done = subprocess.run(words, cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout_s)
    assert done.returncode == 0, f"{shlex.join(words)}\n{done.stdout}\n{done.stderr}"
    return done.stdout


def new_root(path: Path) -> Path:
    """A copy of the smallest Debian 12."""
    base = TARGET / "debian.tar"
    assert base.exists(), "run `.ci/run packaging-tools` first"
    path.mkdir()
    run("tar", "-C", path, "--numeric-owner", "-xf", base)
    return path


def inside(
    root: Path,
    command: Sequence[str],
    *,
    mounts: Mapping[str, Path],
    environment: Mapping[str, str] | None = None,
    user: str = "0:0",
    directory: str = "/",
    read_only: Sequence[str] = (),
) -> list[str]:
    """The command line that runs `command` as process 1 of `root`. `mounts` gives what to show at each path there."""
    steps: list[list[object]] = [["mount", "--bind", root, root], ["mount", "-t", "proc", "proc", root / "proc"]]
    for path, source in {"/dev/null": "/dev/null", "/dev/urandom": "/dev/urandom", **mounts}.items():
        point = root / path.lstrip("/")
        if Path(str(source)).is_dir():
            point.mkdir(parents=True, exist_ok=True)
        elif not point.exists():
            point.touch()
        steps.append(["mount", "--bind", source, point])
    steps += [["mount", "-o", "remount,bind,ro", root / path.lstrip("/")] for path in read_only]
    uid, gid = user.split(":")
    become = f"setpriv --reuid {uid} --regid {gid} --clear-groups --no-new-privs --pdeathsig KILL".split()
    variables = {"PATH": "/usr/local/bin:/usr/sbin:/usr/bin", **(environment or {})}
    env = ["env", "-i", "-C", directory, *map("=".join, variables.items())]
    steps.append(["exec", "chroot", root, *become, *env, *command])
    script = "\n".join(shlex.join(map(str, step)) for step in steps)
    return [*"unshare --mount --pid --ipc --fork --kill-child sh -ec".split(), script]


def provision(root: Path, script: str) -> None:
    """Runs a script as that system's root, with this machine's network and its settings for reaching Debian."""
    mounts = {path: Path(path) for path in ("/etc/hosts", "/etc/resolv.conf")}
    proxy = {name: value for name, value in os.environ.items() if name == "http_proxy"}
    run(*inside(root, ["sh", "-ec", script], mounts=mounts, environment=proxy))
