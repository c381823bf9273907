# Verdict: holds (found)
"""A ledger was recovered once, and its floor has risen since. A reader of the log lives through a second recovery.

Promised (`Client.log`, P29): `Recovered` is raised if a recovery may have replaced blocks that it gave, and the reader
then reads again from the kept height. What happens: every call of that client is `Recovered` for good, from the floor
too, and a lower one is `TooOld`. No argument names a timeline. The control leaves out the first recovery.
"""

from kestrel import Client, KestrelError, Profile
from known_kit import IS_CONTROL, Site, verdict
from rust_kit import pass_retention

site = Site(replicas=3).open()


def pay(first: int) -> int:
    return max(int(site.pay(seq % 3, seq, 1)["height"]) for seq in range(first, first + 9))


def recover() -> None:
    site.stop(0, 1, 2)
    site.empty(0, 1)
    site.start(0, 1, 2)
    site.recover()


def fails(height: int) -> bool:
    try:
        print(f"from {height}: {len(list(operator.log(height, timeline=timeline)))} entries")
    except KestrelError as error:
        print(f"from {height}: {error!r}")
        return True
    return False


pay(1)
if not IS_CONTROL:
    recover()
pass_retention(site, str(floor := pay(10)))
kept = pay(20)
with Client(Profile.load(site.dir / "cluster.toml"), site.key(0).read_text(), deadline_s=60) as operator:
    timeline = operator.timeline()
    assert not fails(floor)
    recover()
    pay(30)
    assert fails(kept)
    timeline = operator.timeline()
    failures = [fails(it) for it in (kept, kept, floor + 1, floor, 1)]
verdict(all(failures) and "the client can never read the log again, from any height")
