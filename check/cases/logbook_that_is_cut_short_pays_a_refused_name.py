# Verdict: holds (known)
"""A logbook's name is refused, and the invoice is paid under an id of its own. A recovery loses both, and the file
loses its last line, which is the refusal.

Promised (docs/sequence-numbers.md): a name "stays refused even if a recovery loses the refusal". What happens: the
program starts again, and pays the invoice twice. With --control the file is whole.
"""

import shutil
import uuid
from pathlib import Path

from desk import OPENING
from kestrel import Client, Logbook, LogbookError, Profile, Recovered, Transfer
from known_kit import IS_CONTROL, Site, verdict
from rust_kit import recover_from_the_last_of_three

site = Site(replicas=3)
shutil.copytree(site.dir, site.home / "blank")
site.open()
path, invoice, replacement = Path("invoices.logbook"), Transfer(101, 201, OPENING + 1), uuid.uuid4()


def connect() -> Client:
    return Client(Profile.load(site.dir / "cluster.toml"), site.key(1).read_text(), 60)


def fund_and_replace(bank: Client) -> None:
    assert all(bank.submit(1, account, Transfer(account, 101, OPENING)).settled for account in (102, 103))
    assert bank.pay(replacement, invoice).settled


assert site.api(2, f"/v1/accounts/101?token={site.next_height()}")["account"]
site.stop(2)
with connect() as bank, Logbook(bank, 7, path) as logbook:
    assert logbook.submit("invoice-17", invoice).refusal == "insufficient_funds"
    fund_and_replace(bank)
*kept, last = path.read_bytes().splitlines(keepends=True)
assert b"insufficient_funds" in last
if not IS_CONTROL:
    path.write_bytes(b"".join(kept))
recover_from_the_last_of_three(site)

with connect() as bank:
    fund_and_replace(bank)
    try:
        with Logbook(bank, 7, path) as logbook:
            print(logbook.submit("invoice-17", invoice))
    except (LogbookError, Recovered) as error:
        assert not IS_CONTROL
        print(error)
verdict((paid := site.gained(201)) != invoice.amount and f"an invoice of {invoice.amount} has cost {paid}")
