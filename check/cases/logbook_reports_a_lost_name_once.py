# Verdict: holds (known)
"""A recovery loses the payments of a logbook, whose program starts again.

Promised (docs/sequence-numbers.md): each lost name is `Recovered` once, even across restarts, and is then paid once. A
name that was kept, and one that is new, are not reported.
"""

import shutil

from kestrel import Client, Logbook, Profile, Recovered, Transfer
from known_kit import Site, verdict
from rust_kit import recover_from_the_last_of_three

site = Site(replicas=3)
shutil.copytree(site.dir, site.home / "blank")
site.open()


def run(*names):
    """Which names are reported in one run of the program."""
    with Client(Profile.load(site.dir / "cluster.toml"), site.key(1).read_text(), 60) as bank:
        with Logbook(bank, 7, "logbook") as logbook:
            ends = logbook.submit_many((name, Transfer(101, 201, 7)) for name in names)
    assert all(isinstance(it, Recovered) or it.settled for it in ends), ends
    return [name for name, end in zip(names, ends, strict=True) if isinstance(end, Recovered)]


assert not run("kept")
assert site.api(2, f"/v1/accounts/101?token={site.next_height()}")["account"]
site.stop(2)
assert not run("lost", "lost too")
recover_from_the_last_of_three(site)
reported = [run("kept", "lost"), run("kept", "lost", "lost too"), run("kept", "lost", "lost too", "new")]
verdict(
    reported != [["lost"], ["lost too"], []] and f"the three runs were told of {reported}",
    (paid := site.gained(201)) != 28 and f"four names of 7 have paid {paid}",
)
