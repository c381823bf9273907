"""Rounds of faults that overlap at random, within the limits of docs/guarantees.md.

Each round draws a few kinds of fault, a pace, three disks that may go back and three clocks that may be wrong. The next
begins only when the cluster is healthy again. Now and then a round ends by losing a majority of the disks.
"""

import errno
import heapq
import json
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from functools import partial
from itertools import count
from time import monotonic

from ..cluster import REPLICAS
from ..contract import NEWEST_RULES, TRIAL_RULES
from ..faults import SLOWDOWN_NS, Faults, GaveUp, others
from ..load import NO_FLOOD, PATIENCE_S
from ..proxy import BROKEN, HELD, OPEN
from . import logs
from .machines import Machines, frame_ends

HEALTHY = "the cluster is healthy again"
KINDS = """kill terminate reboot power_cut blackout go_back spoil move copy amnesia pause stutter cut split bridge flap
lose_packets step_clock slow_disk stuck_disk failing_disk retune vouch upgrade""".split()


class Storm(Faults):
    """A fault is a generator that yields how long to wait before its next step."""

    cluster: Machines

    def run(self, seconds, kinds=KINDS, disasters=0.0, fills_table=False):
        self.paused, self.may_fail, self.leaving, self.revive = set(), set(), set(), set()
        self.floods = 1
        try:
            self.recover()
            self.copy_all()
            if self.cluster.previous:
                for step in self.upgrade_all, self.roll_back_all, partial(self.activate, NEWEST_RULES):
                    until = monotonic() + seconds / 5
                    while monotonic() < until:
                        self.round(kinds, False)
                    step()
                seconds *= 2 / 5
            if fills_table:
                self.activate(TRIAL_RULES)
            end = monotonic() + seconds
            while monotonic() < end:
                self.round(kinds, self.random.random() < disasters)
        except GaveUp as why:
            self.note("broken", str(why))
            print(self.kestrel("status", "--dir", self.cluster.directory).stdout)

    def round(self, kinds, is_disaster):
        random = self.random
        self.fragile, self.skewed, self.rebooted = self.victims(3), self.victims(3), set()
        self.wrong_clocks: set[int] = set()
        self.is_gentle = random.random() < 0.6  # so that the cluster mostly goes on settling
        kinds, pace = random.sample(kinds, min(len(kinds), random.randint(2, 8))), random.choice([0.25, 0.6, 1.2])
        self.note("fault", f"round of {' '.join(kinds)}, every {pace} s; disks {self.fragile}, clocks {self.skewed}")
        start, steps, order = self.all_hold_the_past(), [], count()
        processes = dict(self.cluster.running)
        if self.floods and random.random() < 0.1 and self.signals.flood.value == NO_FLOOD:
            self.floods, self.signals.flood.value = self.floods - 1, random.choice(REPLICAS)
        end, due = monotonic() + random.uniform(5, 15), 0
        while (now := monotonic()) < end:
            if now > due:
                heapq.heappush(steps, (now, next(order), getattr(self, random.choice(kinds))()))
                due = now + random.expovariate(1 / pace)
            while steps and steps[0][0] <= now:
                fault = heapq.heappop(steps)[2]
                if (wait := next(fault, None)) is not None:
                    heapq.heappush(steps, (monotonic() + wait, next(order), fault))
            self.reap()
            time.sleep(0.005)
        if is_disaster:
            self.lose_majority(start)
        elif len(sound := others(self.rebooted)) >= 4:
            self.mend(four := random.sample(sound, 4))
            if all(self.cluster.running.get(replica) is not processes.get(replica) for replica in four):
                self.correct_clocks_if_all_doubt_the_date(four)
            self.must_settle(f"the faults of all but {four}")
        self.recover()
        logged_bytes = [logs.path_of(self.cluster.out, replica).stat().st_size for replica in REPLICAS]
        rebooted = sorted(REPLICAS if is_disaster else self.rebooted)
        self.note("round", json.dumps(logs.Round(rebooted, sorted(self.wrong_clocks), logged_bytes)))

    def correct_clocks_if_all_doubt_the_date(self, replicas: list[int]) -> None:
        """After all have restarted, payments rightly wait until four clocks agree. The operator then corrects them."""
        cluster, start = self.cluster, monotonic()

        def all_doubt() -> bool:
            return all(cluster.metric(replica, "date_known") == 0 for replica in replicas)

        if any(cluster.knobs[replica].clock_ns for replica in replicas):
            self.wait(
                "a transfer settles or all doubt the date", lambda: self.signals.settled.value > start or all_doubt()
            )
            if all_doubt():
                self.note("step", f"correct the clocks of {replicas}")
                for replica in replicas:
                    cluster.knobs[replica].clock_ns = 0

    def all_hold_the_past(self) -> float:
        """Returns a moment before which all that was final is on every disk."""
        start, stage = monotonic(), 'height{{stage="{}"}}'.format
        final = max(self.cluster.metric(replica, stage("final")) or 0 for replica in REPLICAS)
        reached = (stage("final"), stage("durable"))
        self.wait(
            "all are abreast", lambda: all(s.get(n, 0) >= final for s in self.cluster.seen.values() for n in reached)
        )
        return start

    def mend(self, replicas):
        self.note("step", f"mend {list(replicas)}")
        self.cluster.cut(replicas, replicas, OPEN)
        for replica in replicas:
            knobs = self.cluster.knobs[replica]
            knobs.sync_us = knobs.stuck = knobs.write_errno = knobs.sync_errno = 0
            self.wake(replica)
        time.sleep(0.1)
        self.revive = set(replicas)
        self.reap()
        self.up(*replicas)

    def recover(self):
        self.mend(REPLICAS)
        self.cluster.lose_packets(0)
        for knobs in self.cluster.knobs.values():
            knobs.clock_ns = 0
        self.must_settle("nothing")
        self.wait("the cluster is healthy", self.cluster.healthy)
        self.note("held", HEALTHY)
        self.revive = set()

    def wait(self, what, condition):
        deadline = monotonic() + PATIENCE_S
        while not (self.reap() or condition()):
            if monotonic() > deadline:
                raise GaveUp(f"waited {PATIENCE_S} s in vain until {what}")
            time.sleep(0.1)

    def reap(self):
        """Takes note of replicas that have exited, as they may only for a failing disk, a signal or newer rules."""
        for replica, process in list(self.cluster.running.items()):
            if process.poll() is not None:
                lawful = [74] * (replica in self.may_fail) + [0, -15] * (process in self.leaving)
                if process.returncode == 78 and self.signals.activating.value and replica not in self.cluster.upgraded:
                    self.cluster.upgraded.add(replica)
                    lawful = [78]
                is_lawful = process.returncode in lawful
                words = logs.path_of(self.cluster.out, replica).read_text().splitlines()[-1]
                self.note(
                    "held" if is_lawful else "broken", f"replica {replica} exited with {process.returncode}: {words}"
                )
                self.down(replica)
                if replica in self.revive:
                    if not is_lawful:
                        raise GaveUp(f"replica {replica} does not stay up")
                    self.up(replica)

    def victims(self, how_many):
        order, leader = self.random.sample(REPLICAS, 7), self.cluster.leader() if self.random.random() < 0.6 else None
        return sorted(order, key=lambda replica: replica != leader)[:how_many]

    def some(self):
        return self.victims(self.random.choice([1, 1, 1, 2] if self.is_gentle else [1, 1, 2, 3, 4]))

    def a_while(self):
        return self.random.uniform(
            *self.random.choice([(0, 0.1), (0.1, 0.5), (0.5, 2), (0.5, 3) if self.is_gentle else (2, 12)])
        )

    def down(self, *replicas):
        self.cluster.kill(*(replica for replica in replicas if replica in self.cluster.running))
        self.paused -= set(replicas)
        self.note("step", f"down {replicas}")

    def up(self, *replicas):
        for replica in set(replicas) - set(self.cluster.running):
            if not (self.cluster.knobs[replica].write_errno or self.cluster.knobs[replica].sync_errno):
                self.may_fail.discard(replica)
            self.cluster.start(replica, slowdown_ns=self.random.choice([0, 0, 0, SLOWDOWN_NS]))
            self.note("step", f"up {replica}")

    def wake(self, *replicas):
        self.cluster.resume(*(self.paused & set(replicas)))
        self.paused -= set(replicas)

    def kill(self):
        self.down(*(victims := self.some()))
        yield self.a_while()
        self.up(*victims)

    def terminate(self):
        [replica] = self.victims(1)
        if process := self.cluster.running.get(replica):
            self.note("step", f"terminate {replica}")
            self.leaving.add(process)
            process.terminate()
            yield self.random.uniform(0.2, 3.5)
            if self.cluster.running.get(replica) is process:
                self.down(replica)
            self.up(replica)

    def retune(self):
        """Replicas restart with other settings, some of them poor."""
        choice = self.random.choice
        for replica in self.some():
            self.cluster.tuning[replica] = [
                f"execution.threads={choice([1, 2, 4])}",
                f"tuning.election_timeout_ms={choice([90, 150, 150, 600])}",
                f"tuning.link_mbit={choice([100, 1_000])}",
                f"tuning.place_leader={choice(['true', 'true', 'false'])}",
                *[f"storage.snapshot_interval_blocks={choice([10, 70, 1_000])}"] * choice([0, 0, 1]),
            ]
            self.down(replica)
            self.note("step", f"retune {replica}: {self.cluster.tuning[replica]}")
            self.up(replica)
            yield self.a_while() / 4

    def upgrade(self):
        """Replicas are upgraded or rolled back. Once most are upgraded, the operator may begin to activate."""
        for replica in self.some():
            is_rolled_back = not self.signals.activating.value and self.random.random() < 0.25
            (self.cluster.upgraded.discard if is_rolled_back else self.cluster.upgraded.add)(replica)
            self.down(replica)
            self.note("step", f"upgraded: {self.cluster.upgraded}")
            self.up(replica)
            yield self.a_while() / 4
        if len(self.cluster.upgraded) > 4 and self.random.random() < 0.3 and not self.cluster.previous:
            self.signals.activating.value = TRIAL_RULES

    def restart_in_turn(self, replicas: set[int]) -> None:
        """As the runbook says, each is stopped only once the last is ready. It then runs the other release."""
        for replica in self.random.sample(sorted(replicas), len(replicas)):
            self.cluster.kill(replica, how=signal.SIGTERM)
            self.cluster.upgraded ^= {replica}
            self.up(replica)
            self.wait(f"replica {replica} is ready", partial(self.cluster.whole, replica))
        self.note("fault", f"restarted in turn, and upgraded are {self.cluster.upgraded or 'none'}")

    def upgrade_all(self) -> None:
        self.restart_in_turn(set(REPLICAS) - self.cluster.upgraded)

    def roll_back_all(self) -> None:
        self.restart_in_turn(set(self.cluster.upgraded))

    def activate(self, rules: int) -> None:
        self.upgrade_all()
        self.signals.activating.value = rules
        self.wait(f"rules {rules} are in force", lambda: self.signals.rules.value >= rules)
        self.signals.takes_details.value = True
        self.note("fault", f"rules {rules} are in force")
        self.recover()

    def vouch(self):
        """Disks that have not gone back lose power, and an eager operator vouches for them."""
        victims = self.random.sample(others(self.fragile), self.random.randint(1, 4))
        yield from self.reboot(victims, "lose_power")
        for replica in victims:
            yield self.random.uniform(0, 0.5)
            with suppress(subprocess.TimeoutExpired):
                done = subprocess.run(self.cluster._command("vouch", replica), capture_output=True, timeout=0.5)
                self.note("step", f"vouch {replica}: {done.returncode}")

    def reboot(self, victims=None, how="reboot"):
        self.down(*(victims := victims or self.some()))
        self.note("step", f"{how} {victims}")
        for replica in victims:
            getattr(self.cluster, how)(replica)
        self.rebooted |= set(victims)
        for replica in victims:
            yield self.a_while() / len(victims)
            self.up(replica)

    def power_cut(self):
        return self.reboot(how="lose_power")

    def blackout(self):
        return self.reboot(self.victims(7 if self.random.random() < 0.3 else 1), "lose_power")

    def copy(self):
        replica = self.random.choice(self.fragile)
        running = [replica] if replica in set(self.cluster.running) - self.paused else []
        self.cluster.pause(*running)
        self.cluster.set_aside(replica, "old")
        self.cluster.resume(*running)
        self.note("step", f"copy {replica}")
        yield self.a_while()
        yield from self.go_back([replica], ["old disk"])

    def copy_all(self):
        for replica in REPLICAS:
            self.cluster.copy_disk(replica)

    def go_back(self, victims=None, ways=("wipe", "old disk", "cut log")):
        self.down(*(victims := victims or self.random.sample(self.fragile, self.random.choice([1, 1, 3]))))
        for replica in victims:
            self.cluster.settle_disk(replica)
            way, rebooted = self.random.choice(ways), self.random.random() < 0.6
            done = getattr(self, way.replace(" ", "_"))(replica)
            if rebooted:
                self.cluster.reboot(replica)
            self.note("step", f"replica {replica}: {done or way}{', rebooted' * rebooted}")
        self.rebooted |= set(victims)
        yield self.a_while() / 2
        self.up(*victims)

    def spoil(self):
        return self.go_back(ways=("damage", "lose file", "cut file", "old files"))

    def wipe(self, replica):
        self.cluster.wipe(replica)

    def old_disk(self, replica):
        self.cluster.put_back(replica, "old")

    def cut_log(self, replica):
        return self.cut_file(replica, sorted(self.cluster.data(replica).glob("log-*"))[-1:])

    def cut_file(self, replica, files=None):
        """Cuts it cleanly, at the end of a frame."""
        if files := self.cluster.files(replica) if files is None else files:
            path = self.random.choice(sorted(files))
            ends = frame_ends(path.read_bytes())
            with open(path, "r+b") as file:
                file.truncate(end := self.random.choice(ends[-self.random.choice([3, 30, 300, len(ends)]) :]))
            return f"{path.name} cut from {ends[-1]} to {end}"

    def lose_file(self, replica):
        if files := self.cluster.files(replica):
            kind = self.random.choice(files).name[:3]
            lost = [path for path in files if path.name.startswith(kind)]
            lost = self.random.choice([lost, [self.random.choice(lost)], lost[-1:]])
            return "lost " + " ".join(path.unlink() or path.name for path in lost)

    def old_files(self, replica):
        """The log, the snapshots or the history are those of an old copy."""
        kind, data = self.random.choice(["log-*", "snapshot-*", "history-*"]), self.cluster.data(replica)
        data.mkdir(exist_ok=True)
        for path in data.glob(kind):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        for path in (self.cluster.home(replica) / "old").glob(kind):
            shutil.copytree(path, data / path.name) if path.is_dir() else shutil.copy(path, data)
        return f"old {kind}"

    def move(self):
        """It runs on another host for a while, and returns to the disk and the boot marker that it left behind."""
        replica, cluster = self.random.choice(self.fragile), self.cluster
        marker, left = cluster.boot_marker(replica), cluster.machine(replica) / "marker"
        self.down(replica)
        self.note("step", f"move {replica}")
        self.rebooted.add(replica)
        cluster.set_aside(replica, "old")
        shutil.rmtree(left, ignore_errors=True)
        marker.mkdir(exist_ok=True)
        marker.rename(left)
        self.up(replica)
        yield self.random.uniform(1, 5)
        if left.exists():
            self.down(replica)
            self.note("step", f"return {replica}")
            cluster.put_back(replica, "old")
            cluster.reboot(replica)
            left.rename(marker)
            self.up(replica)

    def amnesia(self):
        """The three settle alone with one more. Then they forget it, and meet the three who never knew."""
        knowing = [*self.fragile, self.random.choice(others(self.fragile))]
        self.set_links(knowing, others(knowing), BROKEN, both=True)
        yield self.random.uniform(1, 3)
        self.set_links(knowing[3:], others(knowing[3:]), BROKEN, both=True)
        forgetting = self.go_back(self.fragile)
        yield next(forgetting)
        self.set_links(self.fragile, others(knowing), OPEN, both=True)
        yield from forgetting
        yield self.random.uniform(1, 4)
        self.set_links(knowing[3:], REPLICAS, OPEN, both=True)

    def pause(self, seconds=None, victims=None):
        victims = set(victims or self.some()) & set(self.cluster.running)
        self.note("step", f"pause {victims}")
        self.cluster.pause(*victims)
        self.paused |= victims
        yield seconds or self.a_while()
        self.note("step", f"wake {victims}")
        self.wake(*victims)

    def stutter(self):
        """Whoever leads is paused again and again, for about as long as it takes to suspect it."""
        for _ in range(self.random.randint(3, 15)):
            yield from self.pause(self.random.uniform(0.03, 0.4), [self.cluster.leader() or 0])
            yield self.random.uniform(0.01, 0.4)

    def set_links(self, senders, receivers, how, both=False):
        self.note("step", f"links {list(senders)} {'<' * both}-> {list(receivers)} {['open', 'held', 'broken'][how]}")
        self.cluster.cut(senders, receivers, how)
        if both:
            self.cluster.cut(receivers, senders, how)

    def sever(self, senders, receivers, both, seconds=None):
        self.set_links(senders, receivers, self.random.choice([HELD, BROKEN]), both)
        yield seconds or self.a_while()
        self.set_links(senders, receivers, OPEN, both)

    def cut(self):
        ends = [self.some(), self.random.sample(REPLICAS, self.random.randint(1, 7))]
        return self.sever(*self.random.sample(ends, 2), both=self.random.random() < 0.3)

    def split(self):
        return self.sever(side := self.some(), others(side), both=True)

    def bridge(self):
        order = self.victims(7)
        return self.sever(order[:3], order[4:], both=True)

    def flap(self):
        side, both, period = self.some(), self.random.random() < 0.5, self.random.choice([0.05, 0.2, 0.6])
        for _ in range(self.random.randint(3, 15)):
            yield from self.sever(side, others(side), both, self.random.uniform(0.01, 2 * period))
            yield self.random.uniform(0, 2 * period)

    def lose_packets(self):
        self.cluster.lose_packets(percent := self.random.choice([1, 5, 20, 50, 100]))
        self.note("step", f"{percent}% of datagrams are lost")
        yield 0

    def step_clock(self):
        seconds = self.random.choice([-1, 1]) * self.random.choice([0, 0.3, 2, 60, 3_600, 300 * 86_400])
        for replica in self.random.sample(self.skewed, self.random.choice([1, 3])):
            self.cluster.knobs[replica].clock_ns = int(seconds * 1e9)
            self.wrong_clocks |= {replica} if seconds else set()
            self.note("step", f"clock {replica} is off by {seconds} s")
        yield 0

    def strike_disk(self, knob, value, victims):
        files = self.random.choice("\0lhs")
        self.note("step", f"{knob}={value} for {files!r} of {victims}")
        for replica in victims:
            self.cluster.knobs[replica].files = ord(files)
            setattr(self.cluster.knobs[replica], knob, value)
        yield self.a_while()
        self.note("step", f"{knob}=0 of {victims}")
        for replica in victims:
            setattr(self.cluster.knobs[replica], knob, 0)

    def slow_disk(self):
        return self.strike_disk("sync_us", self.random.choice([20_000, 200_000, 1_000_000]), self.some())

    def stuck_disk(self):
        return self.strike_disk("stuck", 1, self.some())

    def failing_disk(self):
        victims = self.victims(self.random.choice([1, 1, 3, 7]))
        self.may_fail |= set(victims)
        yield from self.strike_disk(
            *self.random.choice([("write_errno", errno.ENOSPC), ("sync_errno", errno.EIO)]), victims
        )
        self.up(*victims)

    def kestrel(self, *words, seconds=2 * PATIENCE_S):
        # The record has no place for a lost revocation that `open` repeats, so these lists count as lost too.
        for listed in self.cluster.directory.glob("replica-*/revocations"):
            listed.unlink(missing_ok=True)
        command = ["timeout", "--signal=KILL", seconds, self.cluster.binary, *words]
        return subprocess.run([*map(str, command)], capture_output=True, text=True)

    def lose_majority(self, start):
        """Four disks are lost and more may be spoiled, and the operator follows "A majority of disks is lost"."""
        cluster, random, rest = self.cluster, self.random, self.random.sample(others(self.fragile), 4)
        lost, spoiled = self.fragile + rest[:1], rest[1 : random.choice([1, 1, 2, 3])]
        self.note("fault", f"  the disks of {lost} are lost, and those of {spoiled} spoiled")
        self.down(*lost, *spoiled)
        cluster.set_aside(left_out := rest[0], "left out")
        for replica in lost:
            cluster.wipe(replica)
            cluster.reboot(replica)
        if spoiled:
            next(self.go_back(spoiled, ("wipe", "old disk", "cut log", "damage", "lose file", "cut file")))
        if random.random() < 0.5:
            next(self.reboot(others(lost + spoiled), "lose_power"))
        self.mend(REPLICAS)
        time.sleep(3)
        begun, about = monotonic(), {"survivors": others(lost + spoiled)}
        self.wait(
            "`kestrel recover` has led on",
            lambda: self.signals.settled.value > begun or self.try_recovery(start, about),
        )
        self.open()
        self.recover()
        self.copy_all()
        if random.random() < 0.5:
            self.turn_up(left_out)

    def try_recovery(self, start, about) -> bool:
        cluster, recover = self.cluster, ("recover", "--dir", self.cluster.directory)
        shown = self.kestrel(*recover, "--json")
        plan = json.loads(shown.stdout if shown.stdout.startswith("{") else "{}")
        self.note("step", f"recover shows {shown.stdout} {shown.stderr}")
        if (height := plan.get("continue_from")) is not None:
            self.note("void", json.dumps(about | {"height": height}), start)
            self.signals.kept.value, is_disturbed = height, self.random.random() < 0.5
            seconds = self.random.uniform(0.05, 0.6) if is_disturbed else PATIENCE_S
            done = self.kestrel(*recover, "--continue-from", height, seconds=seconds)
            self.note("fault", f"  recover from {height} exits with {done.returncode} {done.stderr[:200]}")
            if is_disturbed:
                next(self.power_cut())
                self.mend(REPLICAS)
                time.sleep(2)
            return done.returncode == 0
        if shown.returncode == 0:  # There is nothing to recover, but an interrupted run may have closed the replicas.
            self.open()
        for replica in (disk["replica"] for disk in plan.get("disks", []) if disk["stranded"]):
            gives_up = ["--give-up-unreachable"] * (replica in about.setdefault("salvaged", []))
            about["salvaged"].append(replica)
            self.down(replica)
            salvaged = subprocess.run(cluster._command("salvage", replica) + gives_up, capture_output=True, text=True)
            self.note("fault", f"  salvage {replica} {gives_up}: {salvaged.stdout.strip()} {salvaged.stderr.strip()}")
            self.up(replica)
        time.sleep(1)
        return False

    def open(self):
        command = ("open", "--dir", self.cluster.directory)
        self.wait("`kestrel open` has succeeded", lambda: self.kestrel(*command).returncode == 0)

    def turn_up(self, replica):
        """A disk that the recovery left out is put back, and after a while set aside again."""
        self.note("fault", f"  the old disk of {replica} turns up")
        self.down(replica)
        self.cluster.put_back(replica, "left out")
        self.cluster.reboot(replica)
        self.up(replica)
        self.must_settle("a disk that was left out")
        time.sleep(2)
        self.down(replica)
        self.cluster.wipe(replica)
        self.recover()
