# Verdict: holds (known)
"""The operator's program reads the log, restarts after a recovery, and reads on from the next height.

Hoped for: `Client.log` raises `Recovered`. What happens: the new client names the present timeline, and the program
joins the two ledgers with no error. With --control it keeps its client.
"""

from kestrel import Client, Profile, Recovered
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()


def connect() -> Client:
    return Client(Profile.load(site.dir / "cluster.toml"), site.key(0).read_text(), deadline_s=60)


assert site.pay(2, 1, 1)["verdict"] == "settled"
site.stop(2)
for seq in range(2, 12):
    end = int(site.pay(0, seq, 1000)["height"])
assert all(site.api(i, f"/v1/accounts/101?token={end}")["account"] for i in site.running)
operator = connect()
entries = list(operator.log(1))
assert entries[-1].recorded.decision.place.height == end
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2)
site.recover()
for seq in range(100, 100 + end):
    site.pay(0, seq, 1)
try:
    entries += (operator if IS_CONTROL else connect()).log(end + 1)
except Recovered as error:
    print(repr(error))
    assert list((reader := connect()).log(end + 1, timeline=reader.timeline()))
    verdict()
read, true = sum(getattr(it.recorded.operation, "amount", 0) for it in entries), site.gained(205)
verdict(read != true and f"the log adds up to {read} with no error, and the account got {true}")
