# Verdict: holds (aliases)
"""Release 0.3.0 pays a pacs.008 under its TxId, and `kestrel transfer` is given that text's hash,
the same accounts, amount and reference, and `--currency EUR`. In either order both pay.

Promised (docs/payment-ids.md): whichever comes second is a conflict if it has the same accounts and amount.
With --control the command states no currency.
"""

import uuid

from desk import PATIENT
from files_kit import CONTROL, Office, interbank, pacs_008, program_of, tag, verdict
from kestrel import InCurrency, Transfer, payment_id_of
from ways_kit import bank, tried

office, faults = Office(replicas=1).open(), []


def by_message(release: str, payee: int) -> None:
    office.previous = program_of(release)
    transaction = interbank(tag("EndToEndId", f"E-{payee}") + tag("TxId", f"T-{payee}"), "7.00", 101, 1, payee, 2)
    options = "--settle" + " --without-details" * (release == "0.4.0")
    office.send_by_previous(pacs_008(f"M-{payee}", [transaction]), options)


def by_hash(_: str, payee: int) -> None:
    options = f"--id {payment_id_of(f'T-{payee}')} --reference E-{payee}" + " --currency EUR" * (not CONTROL)
    office.attempt(f"transfer --from 101 --to {payee} --amount 700 {options} {PATIENT}", 1)


def by_python(_: str, payee: int) -> None:
    transfer = InCurrency("EUR", Transfer(101, payee, 700, f"E-{payee}"))
    tried(bank(office).pay, uuid.UUID(payment_id_of(f"T-{payee}")), transfer)


orders = [(release, ways) for release in ("0.3.0", "0.4.0") for ways in ((by_message, by_hash), (by_hash, by_message))]
orders.append(("0.3.0", (by_message, by_python)))
for payee, (release, ways) in enumerate(orders, 201):
    for way in ways:
        way(release, payee)
        office.next_height()
    paid = office.gained(payee)
    faults.append(paid != 700 and f"with {release}, 7.00 that comes first {ways[0].__name__} has paid {paid} cents")
verdict(*faults)
