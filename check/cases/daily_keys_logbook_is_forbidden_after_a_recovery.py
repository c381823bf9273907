# Verdict: holds (clients)
"""The operator's daily key freezes accounts through a logbook. One command is refused, and a recovery loses them all.

docs/sequence-numbers.md: "After a recovery or a restore, send the lost payments again by their names". P29: an error
that is not retryable is true. What happens: the logbook fills the refused number with a transfer, which that key may
not send. So the sound commands in the same batch are `Forbidden` on every run, and the accounts stay unfrozen. With
--control nothing is refused.
"""

import shutil

from kestrel import Client, Decision, Logbook, Profile
from kestrel.v1 import operation_pb2 as op
from known_kit import IS_CONTROL, Site, verdict
from rust_kit import recover_from_the_last_of_three

site = Site(replicas=3)
shutil.copytree(site.dir, site.home / "blank")
site.open()
site.ask("member keys add 0 --role daily --out daily.key")
accounts = 301, 302 if IS_CONTROL else 999_999, 303
commands = [(f"freeze-{it}", op.Admin(set_frozen={"account": it, "frozen": True})) for it in accounts]


def failures() -> list:
    with Client(Profile.load(site.dir / "cluster.toml"), (site.home / "daily.key").read_text(), 60) as operator:
        with Logbook(operator, 7, "commands.logbook") as logbook:
            print(ends := logbook.submit_many(commands))
    return [it for it in ends if not isinstance(it, Decision)]


assert site.api(2, f"/v1/accounts/101?token={site.next_height()}")["account"]
site.stop(2)
assert not failures()
recover_from_the_last_of_three(site)
verdict(failures() and (failed := failures()) and f"{len(failed)} sound commands fail on every run: {failed[0]!r}")
