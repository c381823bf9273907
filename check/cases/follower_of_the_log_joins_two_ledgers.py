# Verdict: holds (found)
"""The operator's program follows the log across a recovery, by calling `Client.log` from the next height.

Promised (`Client.log`, K34): it raises `Recovered` if a recovery "may have replaced blocks that it gave, also in this
client's last call". What happens: the recovered log is shorter, so the next poll gets an empty page, which is not
checked. The client takes the new timeline from it, and later joins the two ledgers with no error.
The control does not poll while the new log is shorter.
"""

from kestrel import Client, Profile, Recovered
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
operator = Client(Profile.load(site.dir / "cluster.toml"), site.key(0).read_text(), deadline_s=60)
entries = []


def poll() -> None:
    try:
        entries.extend(operator.log(entries[-1].recorded.decision.place.height + 1 if entries else 1))
    except Recovered as error:
        print(repr(error))
        verdict()


assert site.pay(2, 1, 1)["verdict"] == "settled"
site.stop(2)
for seq in range(2, 22):
    end = int(site.pay(0, seq, 1000)["height"])
poll()
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2)
site.recover()
if not IS_CONTROL:
    poll()
for seq in range(100, 100 + end):
    site.pay(0, seq, 1)
poll()
read, true = sum(getattr(it.recorded.operation, "amount", 0) for it in entries), site.gained(205)
verdict(read != true and f"the log adds up to {read} with no error, and the account got {true}")
