# Verdict: holds (found)
"""A logbook's name is refused, and the floor passes that block. The application starts again from its first name.

Promised (docs/sequence-numbers.md, P138): the logbook syncs a refusal, and "The name then stays refused". What happens:
it is `TooOld`, which means that it may have settled, although the file holds the refusal.
The control keeps the history.
"""

from files_kit import CONTROL, Office, verdict
from kestrel import Client, Logbook, Profile, Transfer
from rust_kit import pass_retention

office = Office(replicas=1).open()
bank = Client(Profile.load(office.dir / "cluster.toml"), office.key(1).read_text())
payments = [("invoice-1", Transfer(101, 201, 10**12))]
with bank, Logbook(bank, 7, "logbook") as logbook:
    [first] = logbook.submit_many(payments)
    assert first.refusal == "insufficient_funds"
    if not CONTROL:
        pass_retention(office, office.next_height())
    [again] = logbook.submit_many(payments)
verdict(again != first and f"the refused name is now {again!r}")
