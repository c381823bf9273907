# Verdict: holds (found)
"""Of 41 like rows one is paid, and 40 with another text are refused for funds. Only those are sent again, with new ids.

Promised (docs/files.md): a row may take another id if "that payment was refused". What happens: `is_retry` in
`has_changed_id` (crates/files/src/send/id_claims.rs) wants a failed claim for each, but only a sample has claims.
No row is sent. The control has 20 refused rows.
Now any such change sends nothing, and the unpaid rows go under a new name.
"""

import uuid

from files_kit import CONTROL, Office, credit, pain_001, tag, verdict


def row(text: str, uetr: object) -> str:
    return credit("7.00", 201, rest=tag("RmtInf/Ustrd", text)).replace("</PmtId>", tag("UETR", uetr) + "</PmtId>")


def fees() -> list[str]:
    return [row("Fee", uuid.uuid4()) for _ in range(20 if CONTROL else 40)]


office = Office(replicas=1).open()
office.ask("transfer --from 101 --to 102 --amount 99999300", 1)
deposit = row("Deposit", uuid.uuid4())
office.sent("file", pain_001("A", 101, None, [deposit]), 1)
assert office.send("file", pain_001("A", 101, None, [deposit, *fees()]), 1)[0] == 3
office.ask("transfer --from 102 --to 101 --amount 100000", 1)
assert office.send("file", pain_001("A", 101, None, fees()), 1)[0] == 4 and office.gained(201) == 700
code, _ = office.send("file", pain_001("B", 101, None, fees()), 1)
verdict(office.gained(201) != 700 * (1 + len(fees())) and f"refused rows cannot be tried again, with exit code {code}")
