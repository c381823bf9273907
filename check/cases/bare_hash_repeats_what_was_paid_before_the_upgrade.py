# Verdict: holds (aliases)
"""Earlier releases run the ledger, and pay under texts with details and without. After the upgrade the command is given
only the hash of each text. None may be paid again, under rules 4 or 5, and every other payment must still be made.
"""

import uuid

from desk import PATIENT
from files_kit import Office, interbank, now, pacs_008, program_of, tag, verdict
from hub_kit import Hub
from kestrel import Transfer, payment_id_of
from ways_kit import bank, transfer

office, faults = Office("0.4.0", replicas=1).open(), []
began = now()


def by_message(release: str, name: str, payee: int, ids: str = "") -> None:
    office.previous = program_of(release)
    transaction = interbank(tag("EndToEndId", f"E-{name}") + tag("TxId", name) + ids, "7.00", 101, 1, payee, 2)
    options = "--settle" + " --without-details" * (release == "0.4.0")
    assert office.send_by_previous(pacs_008(f"M-{name}", [transaction]), options) == 0


def expect(is_paid: bool, id: object, payee: int, options: str = "") -> None:
    before = office.gained(payee)
    code, _ = office.attempt(f"transfer --from 101 --to {payee} --amount 700 --id {id} {options} {PATIENT}", 1)
    result = code, office.gained(payee) - before
    faults.append(result != ((0, 700) if is_paid else (4, 0)) and f"{id} to {payee} {options} ends as {result}")


hub = Hub(office, 1, program_of("0.4.0"))
assert hub.sent(transfer("JSON"))["status"] == "settled"
hub.kill()
by_message("0.4.0", "A", 202)
by_message("0.4.0", "B", 203, tag("UETR", uuid.uuid4()))
by_message("0.3.0", "C", 204)
# A row of CSV has the hash itself for its id, so it is no message.
office.previous = program_of("0.4.0")
assert office.send_by_previous("id,from,to,amount\nrow,101,205,7.00\n", "--message-id rows --total 7.00") == 0

for rules in 4, 5:
    office.upgrade(rules)
    expect(False, payment_id_of("JSON"), 201)
    expect(False, payment_id_of("JSON"), 201, f"--since {now()}")
    expect(True, payment_id_of(f"other {rules}"), 201)
    expect(True, payment_id_of(f"other row {rules}"), 205)
    for name, payee in ("A", 202), ("B", 203), ("C", 204):
        expect(False, payment_id_of(name), payee)
        expect(False, payment_id_of(name), payee, f"--since {began} --reference E-{name}")
        # The next instalment has a UUID, a later time, another reference or its text.
        expect(True, uuid.uuid4(), payee)
        expect(True, payment_id_of(f"later {name} {rules}"), payee, f"--since {now()}")
        expect(True, payment_id_of(f"other {name} {rules}"), payee, "--reference other")
        assert bank(office).pay(payment_id_of(f"text {name} {rules}"), Transfer(101, payee, 700)).settled
verdict(*faults)
