# Verdict: holds (files)
"""Rows with no ids are paid at 22:00, and come again under other names.

A copy is refused for 20 hours, in any order of its rows and past midnight, as CSV and as a pain.001. Other rows, the
same with --again, and the next day's are paid. The first name keeps its outcome throughout.
"""

import os
import signal
from datetime import UTC, datetime

from files_kit import credit, pain_001, redated, verdict
from sepa_kit import office_at

office, skew = office_at(22, 0)
office.directory()
office.vouches = False
began = datetime.now(UTC) + skew
rows = ["101,201,7.00\n", "101,202,1.00\n"]
faults = []


def expect(what: str, name: str, content: str, code: int, paid: int, options: str = "") -> None:
    before = office.gained(201)
    result = office.send(name, content, 1, options)[0], office.gained(201) - before
    faults.append(result != (code, paid) and f"{what} exits with {result[0]} and pays {result[1]}")


def table(lines: list[str]) -> str:
    return "from,to,amount\n" + "".join(lines)


def message(name: str) -> str:
    return redated(pain_001(name, 101, 1, [credit("3.00", 201, 2)], when="<Dt>2020-01-01</Dt>"), began.isoformat())


def pass_hours(hours: int) -> None:
    office.stop(0, how=signal.SIGTERM)
    os.environ["SKEW_S"] = str(int(os.environ["SKEW_S"]) + 3600 * hours)
    office.start(0)
    assert office.ready(0)
    office.next_height()


expect("the first", "first", table(rows), 0, 700)
expect("a sorted copy", "sorted", table(rows[::-1]), 4, 0)
expect("the first once more", "first", table(rows), 0, 0)
expect("a part", "part", table(rows[:1]), 0, 700)
expect("a copy that is meant", "sorted", table(rows[::-1]), 0, 700, "--again")
expect("its repeat", "sorted", table(rows[::-1]), 0, 0)
expect("a message", "first.xml", message("M-1"), 0, 300)
expect("its copy", "copy.xml", message("M-2"), 4, 0)
pass_hours(12)
expect("a copy after midnight", "morning", table(rows), 4, 0)
pass_hours(9)
expect("the next day's", "next", table(rows), 0, 700)
expect("a copy of that", "evening", table(rows), 4, 0)
verdict(*faults)
