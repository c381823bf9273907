"""One instruction, by a connector and by the Python library."""

import sys

from files_kit import now
from hub_kit import payment
from kestrel import Client, KestrelError, Profile

sys.excepthook = lambda *error: (sys.__excepthook__(*error), sys.exit(2))


def bank(office, member=1, deadline_s=30.0):
    return Client(Profile.load(office.dir / "cluster.toml"), office.key(member).read_text(), deadline_s)


def transfer(name, time=None, amount="7.00"):
    return payment("transfer", name, amount, 101, 201, instructed=time or now())


def tried(call, *arguments, **options):
    try:
        result = call(*arguments, **options)
    except KestrelError as error:
        result = error
    print("Python:", repr(result)[:250])
    return result
