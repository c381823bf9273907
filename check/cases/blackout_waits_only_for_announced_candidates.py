# Verdict: holds (core)
"""Three voters have admitted two candidates, and all lose power three times.

Promised (docs/roster.md): a roll call needs each candidate's word. The status names one that is down, a vouch goes on
without it, and so does every roll call once it has been dropped.
"""

from core_kit import admit, await_healthy
from known_kit import Site, until, verdict

site, VOTERS = Site(replicas=3).open(), (0, 1, 2)


def black_out(*returning: int) -> None:
    site.stop(*(everyone := list(site.running)))
    site.reboot(*everyone)
    site.start(*returning)


def await_stored() -> None:
    until("the voters to store the roster", lambda: all(it["ready"] for it in site.ask("roster show")["replicas"][:3]))


admit(site, 7, 8)
await_healthy(site, VOTERS)
await_stored()
assert [it["role"] for it in site.ask("roster show")["replicas"][3:]] == ["candidate"] * 2
black_out(*VOTERS, 7, 8)
assert site.ready(*VOTERS) and site.pay(0, 1, 1)["verdict"] == "settled"

black_out(*VOTERS, 7)
until("the status to name the candidate", lambda: "waits for replica 8." in str(site.status().get("advice")))
went_on = site.ready(*VOTERS, seconds=3)
for i in 0, 1:
    site.run(f'vouch --config {site.dir}/replica-{i}/replica.toml --set witness_dir="{site.memory}/a{i}"')
assert site.ready(*VOTERS) and site.pay(0, 2, 1)["verdict"] == "settled"

site.ask("roster change --drop 7,8")
await_healthy(site, VOTERS)
await_stored()
black_out(*VOTERS)
assert site.ready(*VOTERS) and site.pay(0, 3, 1)["verdict"] == "settled"
verdict(went_on and "a roll call ended without a candidate")
