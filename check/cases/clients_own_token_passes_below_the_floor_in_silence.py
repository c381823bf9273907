# Verdict: holds (K22)
"""A client is idle until the floor has passed its token, and the replica has restarted.

Promised (docs/timelines.md): the client goes on, and says once that its token was not checked. What happened: it said
nothing, although a fork would have looked the same.
"""

import warnings

from kestrel import Client, Profile, Transfer
from known_kit import Site, until, verdict

site = Site(replicas=1).open()
banks = [Client(Profile.load(site.dir / "cluster.toml"), site.key(1).read_text(), deadline_s=60) for _ in range(2)]
assert all(bank.submit(2, seq, Transfer(101, 205, 7)).settled for seq, bank in enumerate(banks, 1))
# The other's next read is linearizable, and so presents its token in a read of its own.
balance = banks[0].balance(101).balance
seen = max(bank.token for bank in banks)
last = [site.next_height() for _ in range(3)][-1]
site.raise_floor(last)
snapshots = site.data(0).glob
until("its snapshot", lambda: any(int(it.name.split("-")[-1]) >= int(last) for it in snapshots("snapshot-*[0-9]")))
site.stop(0)
site.start(0)
assert site.ready(0)
until("the floor", lambda: site.api(0, f"/v1/header?height={seen}").get("code") == "too_old")


def warnings_of(bank):
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        assert bank.balance(101).balance == balance
    return [it.category.__name__ for it in caught]


told = [[warnings_of(bank) for _ in range(3)] for bank in banks]
verdict(told != [[["UncheckedToken"], [], []]] * 2 and f"three reads of two clients warn of {told}")
