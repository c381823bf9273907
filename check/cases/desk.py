"""A cluster as its operator and its members use it: by the command line, from the cluster's own directory."""

import json
import os
import re
import shutil
import uuid
from typing import Any

from cluster import PATIENCE_S, Cluster

OPENING = 100_000_000
PATIENT = f"--deadline-ms {PATIENCE_S * 1_000}"


class Desk(Cluster):
    def open(self) -> "Desk":
        os.chdir(self.home)
        return self.found()

    def attempt(self, line: str, member: int = 0) -> tuple[int, str]:
        """Runs a command, and prints it with its answer. That is the case's record."""
        code, said = self.cli(*line.split(), member=member, seconds=3 * PATIENCE_S)
        print(f"member {member}: kestrel {line}\n  exit {code}: {said[:600]}")
        return code, said

    def run(self, line: str, member: int = 0, exits: int = 0) -> str:
        code, said = self.attempt(line, member)
        assert code == exits, (line, code, said)
        return said

    def ask(self, line: str, member: int = 0, exits: int = 0) -> dict[str, Any]:
        """The JSON of a command that calls the ledger."""
        return json.JSONDecoder().raw_decode(self.run(f"{line} --json {PATIENT}", member, exits))[0]

    def approved(self, line: str) -> str:
        """The file of an order that has enough approvals."""
        self.run(f"{line} --propose {(file := uuid.uuid4())}")
        for approver in 1, 3:
            self.run(f"order approve {file} --key {self.dir}/approvers/approver-{approver}.key")
        return str(file)

    def order(self, line: str) -> str:
        return self.run(f"order submit {self.approved(line)} {PATIENT}")

    def gained(self, account: int) -> int:
        return int(self.ask(f"balance {account}")["account"]["balance"]) - OPENING

    def admit(self, *ids: int) -> None:
        """Admits new machines by an order, and starts them."""
        keys = {i: re.findall("[0-9a-f]{64}", self.run(f"key new-replica --out {i}.key"))[0] for i in ids}
        admit = "roster admit " + " ".join(f"127.0.0.1:{self.port + 3 * i}={key}" for i, key in keys.items())
        self.order(admit)
        self.run(admit)
        for i in ids:
            shutil.move(f"{i}.key", self.dir / f"replica-{i}/signing.key")
        self.start(*ids)
        assert self.ready(*ids)

    def forget_history(self, height: str) -> None:
        """Raises the floor to this height, once the table of the trial rules has forgotten the ids below it."""
        self.fill_the_table_of_ids()
        self.raise_floor(height)

    def next_height(self) -> str:
        """Makes a block above all that has been sent."""
        return self.ask("transfer --from 901 --to 902 --amount 2", 9)["height"]


def place(answer: dict[str, Any]) -> str:
    return f"{answer['height']}:{answer['index']}"
