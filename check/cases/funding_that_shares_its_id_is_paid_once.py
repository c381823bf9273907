# Verdict: holds (guards)
"""A transfer of the operator's has a funding's id. The funding is paid once, and each repeat gets its own first answer.

With --control the transfer has another id.
"""

from desk import place
from kestrel import Client, Profile, payment_id_of
from known_kit import IS_CONTROL, Site, verdict

site, id = Site(replicas=1, signed=True).open(), payment_id_of("issue 101 RTGS-in-19")
transfer = f"transfer --from 1 --to 2 --amount 1 --id {payment_id_of('another') if IS_CONTROL else id}"
funding = "account issue 101 --reference RTGS-in-19 --amount"
refused = site.ask(transfer, exits=3)
paid, again = (site.ask(f"order submit {site.approved(f'{funding} 5000')}") for _ in range(2))
assert "note" not in paid and "already decided" in again["note"] and place(again) == place(paid)
site.ask(f"order submit {site.approved(f'{funding} 6000')}", exits=4)
assert place(site.ask(transfer, exits=3)) == place(refused)
operator = Client(Profile.load(site.dir / "cluster.toml"), site.key(0).read_text(), deadline_s=60)
assert operator.payment(id, "linearizable").decision.settled
verdict((gained := site.gained(101)) != 5000 and f"a funding of 5000 paid {gained}")
