# Verdict: holds (known)
"""Two disks of three go back to older copies, and the floor of the forked ledger passes a member's checked token.

Promised (docs/timelines.md): a read fails with `forked` if the ledger "has another block at that height".
What happens: the replica lacks the header, and checks only the height. With --control the floor stays.
"""

import contextlib
import shutil

from kestrel import Client, Forked, Profile, TooOld
from known_kit import IS_CONTROL, Site, until, verdict

OLD = 0, 1
site = Site(replicas=3).open()
site.stop(0, 1, 2)
for i in OLD:
    shutil.copytree(site.data(i), site.home / f"image-{i}")
site.start(*OLD)
assert site.ready(*OLD)
height = int([site.pay(0, seq, 777) for seq in range(1, 21)][-1]["height"])
saved = site.token
site.stop(*OLD)
site.empty(*OLD)
for i in OLD:
    shutil.copytree(site.home / f"image-{i}", site.data(i))
site.reboot(*OLD)
site.start(0, 1, 2)
assert site.ready(0, 1, 2)

last = int([site.pay(0, seq, 1) for seq in range(1, height + 10)][-1]["height"])
if not IS_CONTROL:
    site.raise_floor(last)
    until(
        "the floor's snapshot",
        lambda: (
            site.balance(0) and any(int(it.name.split("-")[-1]) >= last for it in site.data(0).glob("snapshot-*[0-9]"))
        ),
    )
# A replica remembers recent tokens until it restarts, or has seen many more.
for i in 1, 2, 0:
    site.stop(i)
    site.start(i)
    assert site.ready(0, 1, 2)
until("the floor", lambda: IS_CONTROL or site.api(0, f"/v1/header?height={height}").get("code") == "too_old")
print(answer := site.api(0, f"/v1/accounts/101?token={saved}"))
assert not IS_CONTROL or answer.get("code") == "forked"
if not IS_CONTROL:
    assert answer.get("code", "too_old") == "too_old"
    with Client(Profile.load(site.dir / "cluster.toml"), site.key(1).read_text(), deadline_s=60) as bank:
        assert bank.balance(101) and bank.balance(101, bank.checked_token)
        with contextlib.suppress(TooOld, Forked):
            verdict(f"a client passes the checked token of a lost block: {bank.balance(101, saved)}")
verdict("account" in answer and "the checked token of a lost block passes")
