# Verdict: holds (clients)
"""On a ledger whose oldest history is past retention, a recovery loses a logbook's names, of which half were refused.

The member first sends the lost payments again, then the refused names, and then a new name. docs/sequence-numbers.md:
"send the lost payments again by their names", and the logbook "fills their numbers". P25: `too old` is said only below
the floor. What happens: with over 1,024 ranges the logbook sends a `since` of 0. So every unpaid name is too old, and
so is every transfer that would fill a gap. The logbook never pays again. With --control there are fewer gaps.
"""

import shutil
from collections import Counter

from kestrel import Client, Decision, Logbook, Profile, Transfer
from known_kit import IS_CONTROL, Site, verdict
from rust_kit import pass_retention, recover_from_the_last_of_three

site = Site(replicas=3)
shutil.copytree(site.dir, site.home / "blank")
site.open()
names = 1000 if IS_CONTROL else 2200
invoices = [(f"invoice-{nth}", Transfer(101, 201 if nth % 2 else 999_999, 1)) for nth in range(names)]
refused, paid = invoices[::2], invoices[1::2]


def pay(what: str, payments: list) -> int:
    with Client(Profile.load(site.dir / "cluster.toml"), site.key(1).read_text(), 60) as bank:
        with Logbook(bank, 7, "invoices.logbook") as logbook:
            ends = logbook.submit_many(payments)
    told = Counter(it.refusal or "settled" if isinstance(it, Decision) else type(it).__name__ for it in ends)
    print(f"{what}: {dict(told)}. The member has {site.api(0, '/v1/member')['member']['ranges']} ranges.")
    return told["settled"]


site.next_height()
pass_retention(site, site.next_height())
assert site.api(2, f"/v1/accounts/101?token={site.next_height()}")["account"]
site.stop(2)
assert pay("At first", invoices) == len(paid)
recover_from_the_last_of_three(site)

assert pay("The report of the loss", paid) == 0
pay("Most of the lost payments", paid[:-50])
pay("The refused names", refused)
pay("The other lost payments", paid[-50:])
repaid = site.gained(201)
verdict(
    repaid != len(paid) and f"only {repaid} of {len(paid)} lost payments can be made again",
    not pay("A new name", [("new", Transfer(102, 202, 1))]) and "a new name cannot be paid",
)
