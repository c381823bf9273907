# Verdict: holds (connector)
"""A bank is paid 100.00, and then 5.00. A recovery keeps the first payment, whose block is the last that is kept, and
loses the second. The hub's cursor gets 409. It takes back what it had booked above the announced height, and resumes
as the error says: at "the height that the operator announced", with the index that the error gives.

Promised (docs/connector.md): "reconcile with a statement, and resume as the error says". docs/timelines.md: "Reconcile
what you had booked above that height, and read the feed again from there". docs/first-payment.md: "You then book
everything once, whatever has crashed."
What happens: a cursor names the next place to read, and the announced height is the last that was kept. So that whole
block is told again, and booked twice. If the error gives a whole cursor, as HEIGHT:INDEX, the case uses that.
With --control the last block that is kept holds another member's payment.
"""

import re
import shutil
import time
from decimal import Decimal

from cluster import PATIENCE_S
from files_kit import CONTROL, Office, verdict
from hub_kit import Hub

office = Office(replicas=3).open()
payee = Hub(office, 2)
office.run("transfer --from 101 --to 201 --amount 10000", 1)
CONTROL and office.run("transfer --from 301 --to 401 --amount 1", 3)
time.sleep(0.5)
office.stop(2)
office.run("transfer --from 101 --to 201 --amount 500", 1)
books = [(int(it["place"].split(":")[0]), Decimal(it["amount"]), cursor) for _, it, cursor in payee.events()]

office.stop(0, 1)
for replica in 0, 1:
    shutil.rmtree(office.data(replica))
office.start(0, 1, 2)
deadline = time.time() + PATIENCE_S
while not (offered := re.search(r"--continue-from (\d+)", office.cli("recover", "--dir", office.dir)[1])):
    assert time.time() < deadline
office.recover()
announced = int(offered[1])
print(f"The operator announces height {announced}. The hub has booked {books}.")

while True:
    with payee.open(f"follow=false&cursor={books[-1][2]}") as answer:
        said = answer.read().decode()
    if answer.status != 503:
        break
print(answer.status, said)
assert answer.status == 409 and office.gained(201) == 10000
whole = re.search(r"\b\d+:\d+\b", said)
cursor = whole[0] if whole else f"{announced}:{re.findall('[0-9]+', said)[-1]}"
booked = sum(amount for height, amount, _ in books if height <= announced)
booked += sum(Decimal(it["amount"]) for _, it, _ in payee.events(f"format=json&cursor={cursor}"))
verdict(booked != 100 and f"the hub resumes at {cursor} and has booked {booked} EUR, of which 100.00 were paid")
