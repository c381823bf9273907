# Verdict: holds (files)
"""docs/files.md: CSV with no ids whose rows a file of another name has had in the last 20 hours sends nothing.

1. The first file grew at its end, as a name may. 2. It was sent with --again.
With --control each original is sent plainly.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
faults = []


def rows(payee: int, count: int = 2) -> str:
    return "from,to,amount\n" + "".join(f"101,{payee},{nth + 1}.00\n" for nth in range(count))


def copy(payee: int, original: str) -> None:
    before = office.gained(payee)
    code, _ = office.send(f"copy-{payee}", rows(payee), 1)
    faults.append(office.gained(payee) != before and f"a copy of a file {original} exits with {code} and is paid")


if not CONTROL:
    office.sent("a", rows(201, 1), 1)
office.sent("a", rows(201), 1)
copy(201, "that has grown")
office.sent("b", rows(202), 1, "" if CONTROL else "--again")
copy(202, "that had --again")
verdict(*faults)
