# Verdict: holds (files)
"""The command of 0.3.0 pays CSV and a message, and a program of the bank's then makes 30,000 payments. Copies with new
ids are sent over a line of 100 ms, so the search for their originals takes seconds.

It must not count as empty for that. Their sound twins must be paid, and a later search must skip what was clear.
"""

import uuid

from clients_kit import Line
from files_kit import Office, interbank, pacs_008, program_of, redated, tag, verdict
from kestrel import Client, Profile, Transfer

office = Office(replicas=1).open()
office.previous, line = program_of("0.3.0"), Line(office)
office.directory(name="directory.csv")
line.up_s[0] = line.down_s[0] = 0.05
bank = Client(Profile.load(office.dir / "cluster.toml"), office.key(1).read_text(), 60)
table = "id,from,to,amount\n{},101,201,{}\n".format


def message(name: str, amount: str) -> str:
    ids = tag("EndToEndId", "NOTPROVIDED") + tag("TxId", f"T-{amount}") + tag("UETR", uuid.uuid4())
    return redated(pacs_008(name, [interbank(ids, amount, 101, 1, 201, 2)]))


def send(content: str) -> int:
    options = f"--profile {line.profile}" + " --settle" * content.startswith("<")
    return office.send(str(uuid.uuid4()), content, 1, options)[0]


assert office.send_by_previous(table("007", "5.00")) == 0
assert office.send_by_previous(message("M-1", "4.00"), "--settle") == 0
# A span of the feed is read whole, so the originals must lie many blocks back.
for _ in range(2000):
    bank.pay_batch([(uuid.uuid4(), Transfer(102, 202, 2)) for _ in range(15)])

copies = [send(table("7", "5.00")), send(message("M-2", "4.00"))]
paid, now = office.gained(201), bank.feed()
twins = [send(table("8", "5.01")), send(message("M-3", "4.01"))]
bank.pay(uuid.uuid4(), Transfer(102, 202, 2, "last"))
references = list[str]()
while "last" not in references:
    references += [
        it.sent.operation.reference for it in now.next() if it.sent and isinstance(it.sent.operation, Transfer)
    ]
verdict(
    (copies, paid) != ([1, 4], 900) and f"the copies exit with {copies}, and {paid} cents are paid in place of 900",
    (twins, office.gained(201)) != ([0, 0], 1802) and f"the new files exit with {twins}",
    sum(it.startswith("clear ") for it in references) != 1 and "the second search has read all again",
)
