"""The faults, as episodes within the limits of docs/guarantees.md.

No episode sends more than three disks back, and the next begins only when all seven replicas are trusted and have their
whole history. An episode notes when the documents say that transfers must stall, and when they must settle.
"""

import signal
import time
from random import Random
from time import monotonic

from .cluster import REPLICAS, Cluster
from .load import NO_FLOOD, PATIENCE_S, Signals
from .proxy import BROKEN, HELD
from .record import Note, Recorder

# At most 20,000 requests a second, so that a flood overloads the fastest machine.
SLOWDOWN_NS = 50_000


class GaveUp(Exception):
    """The cluster did not do what it must, so that further faults could be past the limits."""


def others(replicas):
    return [replica for replica in REPLICAS if replica not in replicas]


class Faults:
    def __init__(self, cluster: Cluster, random: Random, recorder: Recorder, signals: Signals):
        self.cluster, self.random, self.recorder, self.signals = cluster, random, recorder, signals

    def run(self, seconds):
        """Every episode once, in the seed's order, and then more until the time is up."""
        episodes = [self.crash, self.freeze, self.isolate, self.one_way, self.no_majority, self.lose_disks]
        episodes += [self.amnesia, self.blackout, self.vouching, self.rolling_restart, self.mayhem]
        episodes += [self.overload, self.long_exile]
        deck, end = self.random.sample(episodes, len(episodes)), monotonic() + seconds
        try:
            self.recover()
            for replica in REPLICAS:
                self.cluster.copy_disk(replica)
            while deck or monotonic() < end:
                episode = deck.pop() if deck else self.random.choice(episodes)
                self.note("fault", episode.__name__)
                episode()
                self.recover()
        except GaveUp as why:
            self.note("broken", str(why))

    def note(self, kind, text, start=None, suspects=()):
        self.recorder.note(Note(kind, text, start or monotonic(), monotonic(), list(suspects)))
        if kind in ("fault", "broken"):
            print(f"{time.strftime('%T')} {monotonic():.1f} {text}", flush=True)

    def wait(self, what, condition):
        deadline = monotonic() + PATIENCE_S
        while not condition():
            for replica, process in self.cluster.running.items():
                if process.poll() is not None:
                    raise GaveUp(f"replica {replica} stopped by itself, with code {process.returncode}")
            if monotonic() > deadline:
                raise GaveUp(f"waited {PATIENCE_S} s in vain until {what}")
            time.sleep(0.1)

    def linger(self):
        time.sleep(self.random.uniform(0.3, 1.5))

    def must_settle(self, despite):
        start = monotonic()
        self.wait(f"a new transfer settles, despite {despite}", lambda: self.signals.settled.value > start)
        self.note("must settle", despite, start)
        self.linger()

    def must_stall(self, because, suspects=()):
        start = monotonic()
        time.sleep(self.random.uniform(3, 4))
        self.note("must stall", because, start, suspects)

    def recover(self):
        self.cluster.heal()
        self.cluster.resume(*self.cluster.running)
        self.cluster.start(*others(self.cluster.running))
        self.must_settle("nothing")
        self.wait("all seven serve with their whole history", lambda: all(map(self.cluster.whole, REPLICAS)))

    def victims(self, how_many):
        """Some replicas, most often with the leader first."""
        order, aim = self.random.sample(REPLICAS, len(REPLICAS)), self.random.random() < 0.8
        return sorted(order, key=lambda replica: not (aim and self.cluster.metric(replica, "leader")))[:how_many]

    def split(self, side, ways=(HELD, BROKEN)):
        how = self.random.choice(ways)
        self.cluster.cut(side, others(side), how)
        self.cluster.cut(others(side), side, how)

    def send_back(self, replica, ways=("wipe", "old disk", "damage")):
        """Makes a stopped replica's disk go back, on a machine that may also have rebooted."""
        way, rebooted = self.random.choice(ways), self.random.random() < 0.5
        if way == "damage":
            way = self.damage(replica)
        else:
            (self.cluster.wipe if way == "wipe" else self.cluster.restore_disk)(replica)
        if rebooted:
            self.cluster.reboot(replica)
        self.note("fault", f"  replica {replica}: {way}{', rebooted' * rebooted}")

    def damage(self, replica):
        luck, where, cut = self.random.random(), self.random.random(), self.random.random() < 0.5
        data = self.cluster.home(replica) / "data"
        files = sorted(path for path in data.rglob("*") if path.is_file() and path.stat().st_size)
        if not files:
            return "nothing to damage"
        path = files[int(luck * len(files))]
        offset = int(where * path.stat().st_size)
        with open(path, "r+b") as file:
            file.seek(offset)
            file.truncate() if cut else file.write(b"\xa5" * 16)
        return f"{path.name} {'cut' if cut else 'overwritten'} at {offset}"

    def crash(self):
        self.cluster.kill(*self.victims(3))
        self.must_settle("three killed")

    def freeze(self):
        self.cluster.pause(*self.victims(self.random.randint(1, 3)))
        self.must_settle("a minority paused")

    def isolate(self):
        """The leader goes on guessing with its minority, and all its guesses are wrong."""
        self.split(self.victims(self.random.randint(1, 3)))
        self.must_settle("a minority cut off")

    def one_way(self):
        side = self.victims(self.random.randint(1, 3))
        self.cluster.cut(*self.random.sample([side, others(side)], 2))
        self.must_settle("a minority that is deaf or mute")

    def no_majority(self):
        order, way = self.victims(7), self.random.choice(["killed", "paused", "cut off"])
        if way == "cut off":
            self.split(order[:3])
            self.split(order[3:6])
        else:
            (self.cluster.kill if way == "killed" else self.cluster.pause)(*order[3:])
        self.must_stall(f"four are {way}")

    def lose_disks(self):
        victims = self.victims(3)
        self.cluster.kill(*victims)
        for replica in victims:
            self.send_back(replica)
        self.cluster.start(*victims)
        self.must_settle("three disks gone back")

    def amnesia(self):
        """Four settle alone. Three of them forget it, and meet the three who never knew, while the fourth is away."""
        knowing = self.victims(4)
        forgetful = self.random.sample(knowing, self.random.choice([1, 3, 3]))
        for replica in forgetful:
            self.cluster.copy_disk(replica)
        self.split(knowing, [BROKEN])  # a stream that was only held back would tell the others once it is healed
        self.must_settle("three cut off")
        self.cluster.kill(*knowing)
        for replica in forgetful:
            self.send_back(replica, ["wipe", "old disk", "old disk"])
        self.cluster.heal()
        self.cluster.start(*forgetful)
        self.must_stall("only three have a current disk", forgetful)

    def blackout(self):
        victims = self.victims(self.random.choice([0, 3, 3]))
        self.cluster.kill(*REPLICAS)
        for replica in REPLICAS:
            self.cluster.reboot(replica)
        for replica in victims:
            self.send_back(replica)

    def vouching(self):
        dead, empty, *intact = self.victims(4)
        self.cluster.kill(dead, empty, *intact)
        self.cluster.wipe(empty)
        for replica in [empty, *intact]:
            self.cluster.reboot(replica)
            self.cluster.start(replica)
        self.must_stall("one is dead and three have rebooted", [empty, *intact])
        self.wait("the empty replica is up", lambda: self.cluster.admin(empty, "/healthz") is not None)
        self.note("broken" if self.cluster.vouch(empty) else "held", "an empty disk cannot be vouched for")
        self.wait("an intact disk is vouched for", lambda: self.cluster.vouch(intact[0]))
        self.must_settle("one dead, after a vouch")

    def rolling_restart(self):
        for replica in self.victims(3):
            self.cluster.kill(replica, how=signal.SIGTERM)
            self.cluster.start(replica)
            self.wait(f"replica {replica} is ready", lambda: self.cluster.admin(replica, "/readyz") is not None)  # noqa: B023

    def overload(self):
        """One member floods a slow cluster, and a minority fails in the middle of it."""
        self.cluster.kill(*REPLICAS)
        self.cluster.start(*REPLICAS, slowdown_ns=SLOWDOWN_NS)
        self.wait("all seven serve", lambda: all(map(self.cluster.whole, REPLICAS)))
        start, self.signals.flood.value = monotonic(), self.random.choice(REPLICAS)
        time.sleep(self.random.uniform(1.5, 2.5))
        self.random.choice([self.crash, self.freeze, self.isolate, self.one_way])()
        self.cluster.heal()
        self.cluster.resume(*self.cluster.running)
        self.cluster.start(*others(self.cluster.running), slowdown_ns=SLOWDOWN_NS)
        self.wait("a flood is held back, overtaken and settled", lambda: self.flood_until_fair(start))
        self.note("must be fair", "one member floods", start)
        self.cluster.kill(*REPLICAS)

    def flood_until_fair(self, start) -> bool:
        """A flood shows nothing if the fault took its replica away at once, so then there is another."""
        if self.signals.flood.value != NO_FLOOD:
            return False
        if self.signals.fair.value < start:
            self.signals.flood.value = self.random.choice(REPLICAS)
            return False
        return True

    def long_exile(self):
        """A minority misses revocations for longer than it may honour the keys. One of it restarts on the way."""
        exiles = self.victims(3)
        self.split(exiles)
        start = monotonic()
        self.must_settle("a minority cut off")
        time.sleep(self.random.uniform(2, 6))
        self.cluster.kill(exiles[-1])
        self.cluster.start(exiles[-1])
        self.wait("a key revoked since then is tried", lambda: self.signals.haunted.value > start + 1)

    def mayhem(self):
        """Faults on top of each other, with no time to recover. The same three may lose their disks again and again."""
        cluster, fragile = self.cluster, self.victims(3)
        for _ in range(20):
            replica, luck = self.random.choice([*REPLICAS, *fragile]), self.random.random()
            if luck < 0.4:
                cluster.kill(replica)
                if replica in fragile:
                    self.send_back(replica, ["wipe", "old disk"])
                elif luck < 0.1:
                    cluster.reboot(replica)
                cluster.start(replica)
            elif luck < 0.5:
                cluster.pause(replica)
            elif luck < 0.65:
                cluster.cut([replica], self.random.sample(REPLICAS, 4), self.random.choice([HELD, BROKEN]))
            elif luck < 0.75:
                self.split(self.random.sample(REPLICAS, 3))
            else:
                cluster.heal()
                cluster.resume(*REPLICAS)
            time.sleep(self.random.uniform(0, 0.6))
