# Verdict: holds (files)
"""0.2.0 pays the first rows of a file. This build is given a copy that lacks the first row, and answers conflict, with
RJCT for a row that was paid. It advises sending the file as it was, but from then on refuses that, so the last row
cannot be paid.

Promised (docs/files.md): the same rows pay "those that are unpaid", and "A conflict that an earlier run may have
paid is PDNG". P189.
"""

from pathlib import Path

from files_kit import CONTROL, Office, verdict

office = Office("0.2.0", replicas=1).open()


def table(*rows: str) -> str:
    return "from,to,amount\n" + "".join(f"{row}\n" for row in rows)


rows, report = ["101,201,1.00", "101,201,2.00", "101,202,5.00"], ""
office.send_by_previous(table(*rows[:2]), "--message-id wages")
if not CONTROL:
    office.send("file", table(rows[1]), 1, "--message-id wages --report report.xml")
    report = Path("report.xml").read_text()
code, _ = office.send("file", table(*rows), 1, "--message-id wages --late")
verdict(
    "RJCT" in report and "a paid row is reported as RJCT",
    (office.gained(201), office.gained(202)) != (300, 500)
    and f"the file as it was exits with {code}, and its last row is not paid",
)
