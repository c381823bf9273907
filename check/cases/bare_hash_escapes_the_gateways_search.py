# Verdict: fails (aliases)
"""Release 0.4.0 pays under texts before rules 5. The command is then given one text's hash with a sequence number, and
another's with no `since` once its payment is past retention. A third is paid before 0.4.0 sends it beside a UETR,
without details. See journal/bugs/clients/bare-hash.md.
"""

import uuid

from desk import PATIENT
from files_kit import Office, interbank, pacs_008, tag, verdict
from kestrel import payment_id_of

office = Office("0.4.0", replicas=1).open()


def by_message(payee: int, options: str = "", ids: str = "") -> None:
    ids = tag("EndToEndId", "NOTPROVIDED") + tag("TxId", f"T-{payee}") + ids
    office.send_by_previous(pacs_008(f"M-{payee}", [interbank(ids, "7.00", 101, 1, payee, 2)]), f"--settle {options}")


def by_hash(payee: int, options: str = "") -> None:
    office.attempt(f"transfer --from 101 --to {payee} --amount 700 --id {payment_id_of(f'T-{payee}')} {options}", 1)


by_message(201)
by_message(202)
office.upgrade(5)
by_hash(201, f"--client 7 --seq 1 {PATIENT}")
by_hash(203, PATIENT)
by_message(203, "--without-details", tag("UETR", uuid.uuid4()))
office.raise_floor(office.next_height())
by_hash(202, PATIENT)
ways = {201: "with a number", 202: "past retention", 203: "before a UETR"}
verdict(*(office.gained(payee) != 700 and f"a hash {way} is paid twice" for payee, way in ways.items()))
