# Verdict: holds (found)
"""A member rotates its key: the old one pays, adds the new one, and revokes itself. The new one pays too.

Promised (CHANGELOG.md): --cut "spares what a listed key paid before its revocation". What happens: the revoked key can
read no header, so `revocations` gets no `final` line. The command that `recover` prints cuts the first payment and the
new key, and so the second payment too. With --control the new key revokes the old one.
"""

import re

from known_kit import IS_CONTROL, Site, transfer, until, verdict

site = Site(replicas=3, sets=["tuning.place_leader=false", "tuning.election_timeout_ms=1000"]).open()
slow, *_ = site.followers()
lost = [i for i in range(3) if i != slow]
site.stop(slow)
site.start(slow, sets=["execution.slowdown_ns=40000000"])
assert site.ready(slow)
site.ask("member keys add 1 --signing --out old.key")
assert all(site.balance(i) for i in range(3))
# One follower is still executing these while it logs all that follows.
busy = [{"seq": str(seq), "transfer": transfer(901, 902, 1)} for seq in range(1, 1001)]
assert "code" not in site.api(lost[0], "/v1/batches", {"client": "77", "requests": busy}, 9)
site.ask("transfer --from 101 --to 201 --amount 777 --key old.key")
site.ask("member keys add 1 --out new.key --key old.key")
site.ask(f"member keys revoke 1 2 --key {'new' if IS_CONTROL else 'old'}.key")
site.ask("transfer --from 101 --to 301 --amount 555 --key new.key")
site.ask("transfer --from 901 --to 902 --amount 1 --reference the-last-payment", 9)
until("the last block", lambda: site.has_logged(slow, "the-last-payment"))
site.stop(0, 1, 2)
site.empty(*lost)
site.start(0, 1, 2)
site.offered_height()
print(said := site.cli("recover", "--dir", site.dir)[1])
site.run(re.search(r"kestrel (recover --dir.*--continue-from \d+)", said)[1])
verdict(
    site.gained(201) != 777 and "the printed command cut a payment that was acknowledged before the revocation",
    site.gained(301) != 555 and "it lost a payment of the new key, which it said that it keeps",
)
