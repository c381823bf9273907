"""Rotates each voter's key in turn, and so closes seven epochs, whatever befalls the replicas meanwhile."""

import asyncio
import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import date, timedelta
from itertools import count
from random import Random
from threading import Event
from time import monotonic
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from . import proofs
from .cluster import REPLICAS, Cluster
from .contract import Profile, pb
from .load import PATIENCE_S
from .record import Note, Recorder
from .session import Unanswered, operator_of
from .wire import Key, Wire

CLIENT = 42
DECIDED = (pb.VERDICT_SETTLED, pb.VERDICT_REFUSED)


class Rotations:
    def __init__(self, cluster: Cluster, random: Random) -> None:
        """Gives each replica its next key, so the cluster must not have started yet."""
        self.cluster, self.random, self.over = cluster, random, Event()
        self.recorder, self.next_keys = Recorder(cluster.out, "rotations"), []
        self.readers = Random(0)  # its own dice, so that a seed's rotations keep their times
        for replica in REPLICAS:
            key, path = Ed25519PrivateKey.generate(), cluster.home(replica) / "next-signing.key"
            path.touch(0o600)
            path.write_text(key.private_bytes_raw().hex())
            self.next_keys.append(key.public_key().public_bytes_raw())

    @contextmanager
    def running(self) -> Iterator[None]:
        """Rotates now and then while the block runs, and the remaining keys at its end."""
        with ThreadPoolExecutor() as pool:
            rotating = pool.submit(asyncio.run, self.rotate_all())
            try:
                yield
            finally:
                self.over.set()
            rotating.result()

    def note(self, kind: str, text: str) -> None:
        self.recorder.note(Note(kind, text, monotonic(), monotonic()))

    async def rotate_all(self) -> None:
        path = self.cluster.out / "cluster.toml"
        wire = Wire(Profile.load(path), self.recorder)
        operator = await operator_of(self.cluster.directory, wire)
        keys, previous, numbers = list(wire.profile.public_keys), bytes(32), count(1, 2)
        for epoch, replica in enumerate(self.random.sample(REPLICAS, len(REPLICAS)), 1):
            await asyncio.to_thread(self.over.wait, self.random.uniform(4, 16))
            keys[replica] = self.next_keys[replica]
            entries = [pb.RosterEntry(replica=id, votes=True, public_key=key) for id, key in enumerate(keys)]
            roster = pb.Roster(epoch=epoch, previous=previous, replicas=entries)
            while await self.decide(wire, operator, next(numbers), roster) != pb.VERDICT_SETTLED:
                await asyncio.sleep(0.5)
            previous = proofs.roster_hash(roster)
            self.note("fault", f"the key of replica {replica} is rotated")
        # The judge is given the handovers as a member would be, and verifies them itself.
        handovers: list[str] = []
        deadline = monotonic() + PATIENCE_S
        while len(handovers) < len(REPLICAS) and monotonic() < deadline:
            call = wire.open("unary_unary", "GetHandovers", 0, operator, pb.GetHandoversRequest(), 5)
            handovers = [it.SerializeToString().hex() for it in (await call).handovers]
        await wire.close()
        path.write_text(f"handovers = {json.dumps(handovers)}\n{path.read_text()}")
        is_proven = len(proofs.epochs(Profile.load(path))) == len(REPLICAS) + 1
        self.note("held" if is_proven else "broken", "a handover proves each rotation")

    async def decide(self, wire: Wire, operator: Key, seq: int, roster: Any) -> int:
        """Most changes share their batch, and so their block, with the close of a day, before or after them."""
        commands = [change := pb.Admin(set_roster=roster)]
        if roster.epoch % 3 and (close := await self.next_close(wire, operator)):
            commands.insert(roster.epoch % 3 - 1, close)
        requests = [pb.Request(seq=seq + n, admin=command) for n, command in enumerate(commands)]
        batch, deadline = pb.SubmitBatchRequest(client=CLIENT, requests=requests), monotonic() + PATIENCE_S
        while monotonic() < deadline:
            told = (await wire.call("SubmitBatch", self.random.choice(REPLICAS), operator, batch, 2)).response
            if told and (verdict := told.answers[commands.index(change)].verdict) in DECIDED:
                return int(verdict)
            await asyncio.sleep(0.1)
        raise Unanswered("no replica decides a change of the roster")

    async def next_close(self, wire: Wire, operator: Key) -> pb.Admin | None:
        call = await wire.call(
            "GetDayStatement", self.readers.choice(REPLICAS), operator, pb.GetDayStatementRequest(), 2
        )
        if not call.response or not (last := call.response.day.previous_date):
            return None
        return pb.Admin(close_day=pb.CloseDay(date=str(date.fromisoformat(last) + timedelta(days=2))))
