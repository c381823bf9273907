"""Runs the Dockerfile's last stage and the services of compose.yaml in namespaces, with no container engine.

Docker Compose itself reads the file. An instruction or a key that is not known here is an error.
"""

import json
import os
import re
import shutil
import signal
import subprocess
from contextlib import ExitStack
from graphlib import TopologicalSorter
from pathlib import Path

from roots import KESTREL, PATIENCE_S, REPOSITORY, inside, new_root, provision, run

FOLLOWED = set("build command depends_on entrypoint environment image networks profiles read_only user volumes".split())
# A process is told its `mem_limit`, but is not held to it. None can gain privileges, and only root has capabilities.
APPROXIMATED = {"mem_limit", "cap_drop", "security_opt"}
IGNORED = {"pull_policy", "restart", "ulimits"}


class Image:
    """The last stage, with the program of `cargo build --release` in place of the first stage's."""

    def __init__(self, path: Path) -> None:
        text = re.sub(r"^#.*\n|\\\n", "", (REPOSITORY / "Dockerfile").read_text(), flags=re.MULTILINE)
        _, stage = text.split("FROM debian:bookworm-slim\n")
        self.root = new_root(path)
        self.settings: dict[str, str] = {}
        for instruction, argument in (line.split(" ", 1) for line in stage.splitlines()):
            if instruction == "RUN":
                provision(self.root, argument)
            elif instruction == "COPY":
                source, destination = argument.rsplit(" /", 1)
                assert source == "--from=build /source/target/release/kestrel"
                shutil.copy(KESTREL, self.root / destination)
            else:
                assert instruction in {"USER", "WORKDIR", "ENV", "ENTRYPOINT", "CMD"} - self.settings.keys()
                self.settings[instruction] = argument

    def home_of(self, user: str) -> str:
        rows = (line.split(":") for line in (self.root / "etc/passwd").read_text().splitlines())
        return next(row[5] for row in rows if row[2] == user.split(":")[0])


class Compose:
    """Each service has a network namespace, and an address under its name. Each volume is a directory."""

    def __init__(self, image: Image, home: Path, cleanup: ExitStack) -> None:
        model = json.loads(run("docker-compose", "--profile", "*", "config", "--format", "json", cwd=REPOSITORY))
        self.image, self.home, self.services, self.volumes = image, home, model["services"], model["volumes"]
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        assert all(service.keys() <= FOLLOWED | APPROXIMATED | IGNORED for service in self.services.values())
        self._connect(cleanup)
        cleanup.callback(self.kill_all)

    def _namespace(self, name: str) -> str:
        return f"kestrel-compose-{os.getpid()}-{name}"

    def _connect(self, cleanup: ExitStack) -> None:
        def ip(name: str, *commands: str) -> None:
            for command in commands:
                run("ip", "-n", self._namespace(name), *command.split())

        for name in "switch", *self.services:
            run("ip", "netns", "add", self._namespace(name))
            cleanup.callback(run, "ip", "netns", "delete", self._namespace(name))
        ip("switch", "link add name br0 up type bridge")
        hosts = ["127.0.0.1 localhost\n"]
        for number, name in enumerate(self.services, 2):
            peer = f"peer name eth0 netns {self._namespace(name)}"
            ip("switch", f"link add name port{number} master br0 up type veth {peer}")
            ip(name, "link set lo up", "link set eth0 up", f"address add 192.0.2.{number}/24 dev eth0")
            hosts.append(f"192.0.2.{number} {name}\n")
        (self.home / "hosts").write_text("".join(hosts))

    def volume(self, name: str) -> Path:
        return self.home / "volumes" / name

    def _attach(self, mount: dict[str, str]) -> Path:
        if mount["type"] == "bind":
            return Path(mount["source"])
        path, in_image = self.volume(mount["source"]), self.image.root / mount["target"].lstrip("/")
        path.mkdir(parents=True, exist_ok=True)
        if (options := self.volumes[mount["source"]].get("driver_opts")) and not path.is_mount():
            run("mount", "-t", options["type"], "-o", options["o"], options["device"], path)
        # An engine gives an empty volume the owner and the mode of the image's directory.
        if not options and in_image.exists() and not any(path.iterdir()):
            run("cp", "-aT", in_image, path)
        return path

    def _command(self, name: str, command: list[str]) -> list[str]:
        service, image = self.services[name], self.image.settings
        mounts = {mount["target"]: self._attach(mount) for mount in service["volumes"]}
        read_only = [mount["target"] for mount in service["volumes"] if mount.get("read_only")]
        group = self.home / "groups" / name
        group.mkdir(parents=True, exist_ok=True)
        (group / "memory.max").write_text(service.get("mem_limit", "max"))
        user, (variable, value) = service.get("user", image["USER"]), image["ENV"].split("=")
        return [
            *("nsenter", f"--net=/run/netns/{self._namespace(name)}"),
            *inside(
                self.image.root,
                command,
                mounts=mounts | {"/etc/hosts": self.home / "hosts", "/sys/fs/cgroup": group},
                environment={"HOME": self.image.home_of(user), variable: value} | service.get("environment", {}),
                user=user,
                directory=image["WORKDIR"],
                read_only=read_only + ["/"] * service.get("read_only", False),
            ),
        ]

    def _main_command(self, name: str, arguments: list[str]) -> list[str]:
        service, image = self.services[name], self.image.settings
        entrypoint = service["entrypoint"] or json.loads(image["ENTRYPOINT"])
        return self._command(name, entrypoint + (arguments or service["command"] or json.loads(image["CMD"])))

    def run(self, name: str, arguments: str) -> str:
        """As `docker compose run`."""
        return run(*self._main_command(name, arguments.split()))

    def exec(self, name: str, command: str) -> str:
        """As `docker compose exec`, whatever the exit code."""
        return subprocess.run(self._command(name, command.split()), stdout=subprocess.PIPE, text=True).stdout

    def start(self, name: str) -> None:
        with (self.home / f"{name}.log").open("w") as log:
            command = self._main_command(name, [])
            self.running[name] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def log(self, name: str) -> str:
        """What the service has written since it last started."""
        return (self.home / f"{name}.log").read_text()

    def wait(self, name: str) -> None:
        """Waits until the service has ended, which it must do successfully."""
        assert self.running[name].wait(2 * PATIENCE_S) == 0, self.log(name)

    def up(self) -> None:
        needs = {name: it.get("depends_on", {}) for name, it in self.services.items() if "profiles" not in it}
        for name in TopologicalSorter(needs).static_order():
            for other, need in needs[name].items():
                if need["condition"] == "service_completed_successfully":
                    self.wait(other)
            if name not in self.running or self.running[name].poll() is not None:
                self.start(name)

    def signal(self, name: str, number: signal.Signals) -> None:
        """Sends a signal to the service's process 1, if it has one."""
        children = subprocess.run(["pgrep", "--parent", str(self.running[name].pid)], stdout=subprocess.PIPE)
        for pid in children.stdout.split():
            os.kill(int(pid), number)

    def kill_all(self) -> None:
        """An engine unmounts a volume in memory once no container uses it."""
        for name, process in self.running.items():
            if process.poll() is None:
                self.signal(name, signal.SIGKILL)
                process.wait(PATIENCE_S)
        for path in filter(Path.is_mount, map(self.volume, self.volumes)):
            run("umount", path)
