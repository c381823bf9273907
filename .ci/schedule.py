"""Runs the steps of steps.toml side by side, and lists those that failed. Each step's output is kept in target/ci."""

import argparse
import contextlib
import enum
import os
import re
import signal
import subprocess
import sys
import textwrap
import time
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
LOGS = Path("target/ci")
TOOLS = ["target/venv", "target/tools/cargo-nextest", "target/tools/seaweedfs", "target/tools/docker-compose"]
# The closing line of nextest, pytest, node's test runner or check/cases/run.
TALLY = re.compile(r"^ *Summary \[|^=+ .*\d+ (passed|failed)|^# pass \d|^\S+ \d+ passed, \d+ failed")
FAILURE = re.compile(r"^ *(FAIL|TIMEOUT|SIG[A-Z]+) \[|FAILED|^error|: error:|panicked at|NOT AS EXPECTED|^not ok")
EXCERPT_LINES = 20
EXCERPT_COLUMNS = 240
# The closing lines say why steps failed in so few characters that they survive where only a run's end is kept.
CAUSES_CHARACTERS = 1_200
# The outside check names the broken rules after this line.
VERDICT = "PROMISES BROKEN"


class Kind(enum.Enum):
    """How a step shares the machine."""

    # Builds, installs and lints. They load the disk as well as the cores, so they end before any real-time step starts.
    PREPARE = "prepare"
    # Has limits in real time, so it gets cores on which no other such step runs.
    REAL_TIME = "real-time"
    # A long chain of small jobs. It gives way to the two kinds above, but not to the simulator's many threads.
    BACKGROUND = "background"
    # Runs under SCHED_IDLE: the kernel treats its core as idle, and preempts it as soon as any other thread wakes.
    SIMULATED = "simulated"


PRIORITY = {Kind.BACKGROUND: ["nice", "-n", "19"], Kind.SIMULATED: ["chrt", "--idle", "0"]}


@dataclass
class Step:
    """One table of steps.toml, which describes the fields."""

    name: str
    about: str
    run: str
    kind: Kind
    needs: list[str] = field(default_factory=list)
    after: list[str] = field(default_factory=list)
    cores: int = 0
    optional: bool = False

    @property
    def log(self) -> Path:
        return LOGS / f"{self.name}.log"

    def output(self) -> list[str]:
        return self.log.read_text(errors="replace").splitlines()


@dataclass
class Running:
    step: Step
    process: subprocess.Popen[bytes]
    cores: list[int]
    started: float


class Schedule:
    """Starts each step once what it waits for has ended, and its cores are free."""

    def __init__(self, steps: list[Step]) -> None:
        self.waiting = list(steps)
        self.running: dict[int, Running] = {}
        self.passed: list[Step] = []
        self.failed: list[Step] = []
        # Those that need a step that did not pass.
        self.skipped: list[Step] = []
        self.free_cores = sorted(os.sched_getaffinity(0))
        self.cores_total = len(self.free_cores)
        self.started = time.monotonic()

    def run(self) -> None:
        try:
            while self.waiting or self.running:
                if step := next(filter(self.is_ready, self.waiting), None):
                    self.waiting.remove(step)
                    self.start(step)
                elif self.running:
                    self.finish_one()
                else:
                    sys.exit(f"these steps wait for each other: {names(self.waiting)}")
        finally:
            for group in self.running:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(group, signal.SIGTERM)

    def is_ready(self, step: Step) -> bool:
        unfinished = [*self.waiting, *(running.step for running in self.running.values())]
        if step.kind is Kind.REAL_TIME and any(other.kind is Kind.PREPARE for other in unfinished):
            return False
        has_cores = len(self.free_cores) >= min(step.cores, self.cores_total)
        return has_cores and not any(other.name in step.needs + step.after for other in unfinished)

    def start(self, step: Step) -> None:
        if missing := [other for other in self.failed + self.skipped if other.name in step.needs]:
            self.skipped.append(step)
            self.say("NOT RUN", step, f"it needs {names(missing)}")
            return
        cores, self.free_cores = self.free_cores[: step.cores], self.free_cores[step.cores :]
        pinning = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []
        command = [*pinning, *PRIORITY.get(step.kind, []), "bash", "-euo", "pipefail", "-c", step.run]
        with step.log.open("wb") as log:
            # A process group, and not a session: Linux shares the cores equally among sessions, whatever the priority.
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0)
        self.running[process.pid] = Running(step, process, cores, time.monotonic())
        self.say("started", step, f"on {len(cores)} cores" if cores else "")

    def finish_one(self) -> None:
        pid, status, usage = os.wait3(0)
        ended = self.running.pop(pid)
        ended.process.returncode = os.waitstatus_to_exitcode(status)
        self.free_cores = sorted(self.free_cores + ended.cores)
        (self.failed if status else self.passed).append(ended.step)
        times = f"in {time.monotonic() - ended.started:4.0f} s, {usage.ru_utime + usage.ru_stime:5.0f} s of CPU"
        self.say("FAILED" if status else "passed", ended.step, times)
        for line in filter(TALLY.search, ended.step.output()):
            print(line, flush=True)

    def clock(self) -> str:
        minutes, seconds = divmod(round(time.monotonic() - self.started), 60)
        return f"{minutes:02}:{seconds:02}"

    def say(self, event: str, step: Step, detail: str) -> None:
        print(f"{self.clock()} {event:7} {step.name:15} {detail}".rstrip(), flush=True)

    def report(self) -> None:
        for step in self.failed:
            print(f"\n--- {step.name} FAILED. From {step.log}:", *excerpt(step.output()), sep="\n")
        print(f"\nThe run took {self.clock()} on {self.cores_total} cores.")
        for step in self.failed:
            print(textwrap.fill(f"{step.name}: {cause(step.output())}"[: CAUSES_CHARACTERS // len(self.failed)], 200))
        if self.failed:
            print(f"FAILED: {names(self.failed)}")
        if self.skipped:
            print(f"NOT RUN: {names(self.skipped)}")
        print(f"steps: {len(self.passed)} passed, {len(self.failed)} failed, {len(self.skipped)} skipped")


def names(steps: list[Step]) -> str:
    return " ".join(step.name for step in steps)


def failures(lines: list[str]) -> list[str]:
    """The lines that name a failure, and each panic's message."""
    pairs = zip(["", *lines], lines, strict=False)
    return list(dict.fromkeys(line for before, line in pairs if FAILURE.search(line) or "panicked at" in before))


def excerpt(lines: list[str]) -> list[str]:
    """The first failures, and then the end of the output."""
    earlier, end = lines[:-EXCERPT_LINES], lines[-EXCERPT_LINES:]
    shown = [*failures(earlier)[: 2 * EXCERPT_LINES], "...", *end] if earlier else end
    return [line[:EXCERPT_COLUMNS] for line in shown]


def cause(lines: list[str]) -> str:
    """The outside check's verdict, or else the failures, or else the last lines."""
    telling = lines[lines.index(VERDICT) :] if VERDICT in lines else failures(lines) or lines[-5:]
    return " | ".join(" ".join(line.split()) for line in telling)


def read_steps() -> dict[str, Step]:
    steps = {}
    for name, table in tomllib.loads((ROOT / ".ci/steps.toml").read_text()).items():
        kind = Kind(table.pop("kind", Kind.PREPARE))
        steps[name] = Step(name=name, kind=kind, **table)
    for step in steps.values():
        if unknown := {*step.needs, *step.after} - steps.keys():
            sys.exit(f"steps.toml: {step.name} waits for steps that do not exist: {unknown}")
        if (step.kind is Kind.REAL_TIME) != (step.cores > 0):
            sys.exit(f"steps.toml: {step.name} must have `cores` if it is a real-time step, and only then")
    return steps


def with_needs(name: str, steps: dict[str, Step]) -> set[str]:
    return {name}.union(*(with_needs(needed, steps) for needed in steps[name].needs))


def main() -> int:
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument("steps", nargs="*", metavar="STEP", help="run only these, and the steps that they need")
    parser.add_argument("--except", dest="left_out", nargs="+", default=[], metavar="STEP", help="run all but these")
    parser.add_argument("--list", action="store_true", help="list the steps")
    options = parser.parse_args()
    steps = read_steps()
    if options.list:
        print(*(f"{step.name:15} {step.about}" for step in steps.values()), sep="\n")
        return 0
    if unknown := [name for name in options.steps + options.left_out if name not in steps]:
        parser.error(f"no such step: {' '.join(unknown)}. See --list")
    named = options.steps or [step.name for step in steps.values() if not step.optional]
    chosen = {needed for name in named if name not in options.left_out for needed in with_needs(name, steps)}

    os.chdir(ROOT)
    LOGS.mkdir(parents=True, exist_ok=True)
    for name in chosen:
        steps[name].log.unlink(missing_ok=True)
    os.environ["PATH"] = os.pathsep.join([*(str(ROOT / tool / "bin") for tool in TOOLS), os.environ["PATH"]])
    for stop in signal.SIGINT, signal.SIGTERM:
        signal.signal(stop, lambda number, _: sys.exit(128 + number))
    schedule = Schedule([step for step in steps.values() if step.name in chosen])
    schedule.run()
    schedule.report()
    return int(bool(schedule.failed))


if __name__ == "__main__":
    sys.exit(main())
