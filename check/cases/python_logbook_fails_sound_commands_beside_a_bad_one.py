# Verdict: holds (found)
"""The operator's Python logbook repeats a funding that has settled, beside a new one and a command with a slip.

Promised (`Logbook.submit_many`, CHANGELOG): "A malformed payment is `Invalid` by itself", and "a malformed call fails
alone". What happens: an unlisted currency makes all three `Invalid`, the settled funding too.
The control spells it rightly.
"""

from files_kit import CONTROL, Office, verdict
from kestrel import Client, Invalid, Logbook, Profile
from kestrel.v1.operation_pb2 import Admin

office = Office(replicas=1).open()
operator = Client(Profile.load(office.dir / "cluster.toml"), office.key(0).read_text())
old, new = (Admin(issue={"account": account, "amount": 500}) for account in (101, 201))
opening = Admin(open_account={"account": 777, "owner": 1, "currency": "EUR" if CONTROL else "EUE"})
with operator, Logbook(operator, 7, "logbook") as logbook:
    assert logbook.submit("old", old).settled
    print(ends := logbook.submit_many([("old", old), ("new", new), ("opening", opening)]))
verdict(
    isinstance(ends[0], Invalid) and "a funding that has settled is called invalid",
    isinstance(ends[1], Invalid) and "a sound one is called invalid",
)
