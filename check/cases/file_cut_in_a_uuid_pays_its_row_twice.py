# Verdict: holds (found)
"""A CSV file whose last column holds UUIDs is cut within its last one. It is sent, and then sent whole.

Promised (docs/files.md, P188): a file counts as cut short if it ends "in only the start of an id ... like those above
it". What happens: UUIDs differ in where they have digits, so the stump is taken for an id of its own. `--count` and
`--total` are right both times, and the row is paid twice. The control has ids such as `INV-2027-0001`.
"""

import uuid

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
ids = [f"INV-2027-000{n}" if CONTROL else uuid.uuid5(uuid.NAMESPACE_OID, str(n)) for n in range(5)]
whole = "from,to,amount,id\n" + "".join(f"101,{201 + n},700.00,{id}\n" for n, id in enumerate(ids))
codes = [office.send("file.csv", text, 1, "--count 5 --total 3500.00")[0] for text in (whole[:-4], whole)]
verdict((paid := office.gained(205)) != 70_000 and f"a row of 700.00 has paid {paid} cents, with exit codes {codes}")
