# Verdict: holds (found)
"""A paid pain.001 has two equal rents under one EndToEndId, for two months. It is sent again, and one has a new UETR.

Promised (docs/files.md, P188): a message "claims the ids of up to 32 of its rows", and "No row is sent if one that
claimed its id now has another". What happens: a claim's name lacks the remittance text, so only the first rent has a
claim. The second is paid again, with exit code 0. In the control the first has the new UETR.
"""

import uuid

from files_kit import CONTROL, Office, credit, pain_001, tag, verdict


def rent(month: str) -> str:
    row = credit("700.00", 201, end_to_end="LEASE-17", rest=tag("RmtInf/Ustrd", f"Rent for {month}"))
    return row.replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")


office, months = Office(replicas=1).open(), ["December", "January"]
rows = [rent(it) for it in months]
office.sent("file", pain_001("RENTS", 101, None, rows), 1)
at = 0 if CONTROL else 1
rows[at] = rent(months[at])
code, _ = office.send("file", pain_001("RENTS", 101, None, rows), 1)
verdict((paid := office.gained(201)) != 140_000 and f"two rows of 700.00 have paid {paid} cents, with exit code {code}")
