# Verdict: holds (found)
"""A member with a line of 128 kbit/s pays 1,024 names through Python's logbook. That is 90 KB, or 6 s of the line.

Promised (ledger.proto, P72, P36): a client never moves "because a reply is slow", and a healthy ledger settles.
What happens: the client calls each replica silent while its own batch is still leaving, and sends it to the next. So it
fills the line for its whole deadline, and nothing is paid. The control sends 16 names at a time over the same line.
"""

from files_kit import CONTROL, Office, verdict
from kestrel import Client, Logbook, Profile, Transfer
from rust_kit import ThinLine

NAMES = 1_024
office = Office(replicas=3).open()
line, size = ThinLine(office, 128), 16 if CONTROL else NAMES
payments = [(f"wage-{nth}", Transfer(101, 201, 1, "Wages of January 2027")) for nth in range(NAMES)]
with Client(Profile.load(line.profile), office.key(1).read_text(), 45) as bank, Logbook(bank, 7, "logbook") as logbook:
    for first in range(0, NAMES, size):
        ends = logbook.submit_many(payments[first : first + size])
print(ends[-1], line.carried)
verdict((paid := office.gained(201)) < NAMES and f"{line.carried['up']} bytes have left, and {paid} names are paid")
