"""Judges a logbook of release 0.1.0, whose payments have no ids, before it is converted.

Such a file wrote its names in groups. Before it paid those of the nth, it put that group's last
link in the ledger, as a binding under the number BINDINGS + n, and put a star on that line. After a
recovery it used an even number above MARKS, a mark, and kept the sum of its marks in its heading. A
star counts only while the ledger's marks have that sum. An odd number there pledges one group.

The conversion adds a line with the numbers that are used by then. Those names go on without ids.
A payment that was still on its way gets another such line once the ledger has recorded it.

Releases 0.2.0 and 0.3.0 used up the next binding's number with a fence. That has an id, so the
checksum shows it.
"""

import bisect
import re
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Self

from blake3 import blake3

from .client import Client
from .errors import Retired, TooOld
from .model import Transfer
from .v1.ledger_pb2 import SeqRange

MARKS, BINDINGS = 1 << 51, 1 << 52
# Each recovery may have left one binding above another copy's, so several are compared.
BINDINGS_CHECKED = 8
FENCE = Transfer(0, 0, 0, "logbook converted")


def count_bindings(used: Sequence[SeqRange]) -> int:
    bindings = (it for it in used if it.first <= BINDINGS + 1 <= it.last)
    return next((it.last - BINDINGS - bool(it.id_sum) for it in bindings), 0)


class Group(NamedTuple):
    """The last line of a group."""

    seq: int
    link: str
    has_star: bool


@dataclass
class Version4:
    id: str
    # The sums of the marks without the last one, and with it.
    mark_sums: tuple[int, int]
    groups: list[Group] = field(default_factory=list)

    @classmethod
    def read(cls, heading: bytes) -> Self | None:
        """Reads a heading from its id on, if that is sound."""
        parts = re.fullmatch(rb"((\w+) \w{16} (\w{16}) (\w{16}) )(\w{8})", heading)
        if not parts or not blake3(parts[1]).hexdigest().startswith(parts[5].decode()):
            return None
        return cls(parts[2].decode(), (int(parts[3], 16), int(parts[4], 16)))

    def names_in(self, used: Sequence[SeqRange]) -> list[SeqRange]:
        """The used ranges without the claim (number 0), marks, own bindings and the fence."""
        last_own = BINDINGS + len(self.groups)
        others = (it for it in used if it.first < MARKS or it.last - bool(it.id_sum) > last_own)
        return [
            SeqRange(first=max(it.first, 1), last=it.last, id_sum=it.id_sum)
            for it in others
            if it.last
        ]

    def has_won(self, client: Client, number: int, used: Sequence[SeqRange]) -> bool:
        """Whether this file, and no copy with other names, has made the payments under `used`."""
        last_paid = max((it.last for it in self.names_in(used)), default=0)
        bound = count_bindings(used)
        if not last_paid:
            return self.compare_bindings(client, number, bound) is not False
        paid = self._group_of(last_paid)
        extras = [it.first for it in used if MARKS <= it.first < BINDINGS]
        pledges = {MARKS + 2 * int(it.link[:12], 16) + 1 for it in self.groups}
        if max(paid, bound) > len(self.groups) or any(
            it % 2 and it not in pledges for it in extras
        ):
            return False
        agrees = self.compare_bindings(client, number, bound)
        if agrees is False or (agrees and paid <= bound):
            return agrees
        return (
            any(it.has_star for it in self.groups[max(paid, bound) - 1 :])
            and sum(it for it in extras if it % 2 == 0) in self.mark_sums
        )

    def has_bound(self, client: Client, number: int, seq: int) -> bool:
        """Whether a payment with no id under `seq` must be this file's.

        After a recovery, a binding no longer shows that.
        """
        return (
            self.compare_bindings(client, number, self._group_of(seq), count=1) is True
            and not client._used(number).timeline
        )

    def _group_of(self, seq: int) -> int:
        return 1 + bisect.bisect_left(self.groups, seq, key=lambda it: it.seq)

    def compare_bindings(
        self, client: Client, number: int, last: int, count: int = BINDINGS_CHECKED
    ) -> bool | None:
        """Whether the ledger's bindings up to the `last` are this file's. `None` if unknown."""
        agrees = None
        for nth in range(last, max(last - count, 0), -1):
            try:
                found = client.status(number, BINDINGS + nth, "linearizable")
            except (Retired, TooOld):
                continue
            own = (
                Transfer(0, 0, 0, f"logbook names {it.link[:32]}")
                for it in self.groups[nth - 1 : nth]
            )
            if found and found.operation != FENCE and not (agrees := found.operation in list(own)):
                break
        return agrees
