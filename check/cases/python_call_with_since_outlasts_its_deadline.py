# Verdict: holds (found)
"""A Python client with a deadline of 3 s pays with `since` from a clock that is 20 s fast.

Promised (the client's README and docstring, N17, P148): a call ends with its answer, or as unknown at its deadline.
What happens: it sleeps for the whole 20 s, and sends the payment long after its deadline. The control's clock is right.
"""

import time
import uuid
from datetime import UTC, datetime, timedelta

from files_kit import CONTROL, Office, verdict
from kestrel import Client, KestrelError, Profile, Transfer

office = Office(replicas=1).open()
with Client(Profile.load(office.dir / "cluster.toml"), office.key(1).read_text(), deadline_s=3) as bank:
    began, since = time.monotonic(), datetime.now(UTC) + timedelta(seconds=0 if CONTROL else 20)
    try:
        print(bank.pay(uuid.uuid4(), Transfer(101, 201, 5), since=since))
    except KestrelError as error:
        print(repr(error))
    took_s = time.monotonic() - began
verdict(took_s > 15 and f"a call with a deadline of 3 s took {took_s:.0f} s, and then paid {office.gained(201)}")
