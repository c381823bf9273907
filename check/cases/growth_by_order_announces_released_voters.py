# Verdict: holds (core)
"""On a signed ledger three voters grow to five, release the two newcomers, and promote them again.

Promised (docs/roster.md): `roster admit` lists candidates, so the first growth takes one order. The second takes one
more, after which `roster show` names the candidates. What happened: it still called them released.
"""

from core_kit import await_healthy
from known_kit import Site, verdict

site, THREE, FIVE = Site(replicas=3, signed=True).open(), (0, 1, 2), (0, 1, 2, 7, 8)
GROW, SHRINK = (f"roster change --{it} 7,8 --timeout 60" for it in ("promote", "release"))


def roles_after(change: str, voters: tuple[int, ...]) -> list[str]:
    site.order(change)
    await_healthy(site, voters)
    return [it["role"] for it in site.ask("roster show")["replicas"][3:]]


site.admit(7, 8)
assert roles_after(GROW, FIVE) == ["voter"] * 2
assert roles_after(SHRINK, THREE) == ["released"] * 2
announced = roles_after(GROW, THREE)
assert roles_after(GROW, FIVE) == ["voter"] * 2
verdict(announced != ["candidate"] * 2 and f"the candidates are listed as {announced}")
