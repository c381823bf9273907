# Verdict: holds (found)
"""One of the payments that a Python logbook is given has a negative amount, as a credit note does.

Promised (`submit_many`): "A malformed payment is `Invalid` by itself, and takes no number". What happens: the call
raises ValueError, and pays none. In the control that payment has a reference that is too long.
"""

from files_kit import CONTROL, Office, verdict
from kestrel import Client, Logbook, Profile, Transfer

office = Office(replicas=1).open()
logbook = Logbook(Client(Profile.load(office.dir / "cluster.toml"), office.key(1).read_text()), 7, "logbook")
malformed = Transfer(101, 201, 1, "x" * 65) if CONTROL else Transfer(101, 201, -1)
try:
    print(logbook.submit_many([("sound", Transfer(101, 201, 5)), ("malformed", malformed)]))
except ValueError as error:
    print(repr(error))
verdict(office.gained(201) != 5 and "one negative amount keeps the sound payments from being made")
