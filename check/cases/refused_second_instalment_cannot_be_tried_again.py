# Verdict: holds (files)
"""A pain.001 has two rents of one lease, which differ in their text and UETR. Funds suffice for the first. The second
is then sent by itself, with a new UETR.

Promised (docs/files.md): a message with its own ids "pays the unused ids", and a row may change its id if "that payment
was refused". "To try refused payments again, put only those in a new file, under new ids." Release 0.2.0 pays it.
What happens: since f0487df6 only their order tells the two claims apart (`of_id`, crates/files/src/send/claim.rs), so
February's row is taken for January's and is not sent. The control gives each row its own EndToEndId.
Now any such change sends nothing, and the unpaid rows go under a new name.
"""

import uuid

from files_kit import CONTROL, Office, credit, pain_001, tag, verdict


def rent(month: str) -> str:
    row = credit("600000.00", 201, end_to_end="LEASE-17" + month * CONTROL, rest=tag("RmtInf/Ustrd", f"Rent {month}"))
    return row.replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")


office = Office(replicas=1).open()
assert office.send("file", pain_001("RENTS", 101, None, [rent("January"), rent("February")]), 1)[0] == 3
office.ask("transfer --from 102 --to 101 --amount 60000000", 1)
assert office.send("file", pain_001("RENTS", 101, None, [rent("February")]), 1)[0] == 4
code, said = office.send("file", pain_001("RENTS-2", 101, None, [rent("February")]), 1)
verdict(office.gained(201) != 120_000_000 and f"the refused row is not paid, with exit code {code}: {said!r}")
