# Verdict: holds (aliases)
"""`file send` of 0.4.0 pays a message with a `TxId`, and sends no details. The command is given only that text's hash,
before the message for one instruction and after it for another.

The ledger holds two hashes and no text, so it cannot tell that from two equal instalments, and must refuse the second:
see journal/decisions/aliases.md. With --control this release sends the messages.
"""

from desk import PATIENT
from files_kit import CONTROL, KESTREL, Office, interbank, pacs_008, program_of, tag, verdict
from kestrel import payment_id_of

office = Office(replicas=1).open()
office.previous = KESTREL if CONTROL else program_of("0.4.0")


def by_message(name: str, payee: int) -> None:
    transaction = interbank(tag("EndToEndId", "NOTPROVIDED") + tag("TxId", name), "7.00", 101, 1, payee, 2)
    office.send_by_previous(pacs_008(f"M-{name}", [transaction]), "--settle --without-details")


def by_hash(name: str, payee: int) -> None:
    office.attempt(f"transfer --from 101 --to {payee} --amount 700 --id {payment_id_of(name)} {PATIENT}", 1)


orders = {201: (by_message, by_hash), 202: (by_hash, by_message)}
for payee, ways in orders.items():
    for way in ways:
        way(f"INV-{payee}", payee)
        assert office.gained(payee)
verdict(*((paid := office.gained(it)) != 700 and f"{orders[it][0].__name__} first pays {paid}" for it in orders))
