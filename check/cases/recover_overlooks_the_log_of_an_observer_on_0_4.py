# Verdict: holds (found)
"""One voter is down while payments are acknowledged. The observer has logged their block, but has not executed it yet
when it stops, with the two voters whose disks are then lost. All are started again, and the operator recovers.

Promised (runbooks.md): `recover` reports an observer that "holds more", and gives that up only with --without-observer.
The observer still runs 0.4.0, as during an upgrade. With --control it has kept up.
"""

import os

from known_kit import IS_CONTROL, Site, transfer, until, verdict

OBSERVER = 7
OLD = os.environ["KESTREL_0_4"]
site = Site(replicas=3, init=["--rules", "4"], sets=["tuning.place_leader=false"]).open()
kept = site.followers()[0]
lost = [i for i in range(3) if i != kept]
site.run(f"observer add --host 127.0.0.1 --port {site.port + 3 * OBSERVER}")
site.start(OBSERVER, program=OLD, sets=[] if IS_CONTROL else ["execution.slowdown_ns=40000000"])
assert site.ready(OBSERVER) and site.balance(kept) and site.balance(OBSERVER)
site.stop(kept, how=15)
requests = [{"seq": str(seq), "transfer": transfer(101, 201, 1, reference="acknowledged")} for seq in range(1, 1001)]
assert str(site.api(lost[0], "/v1/batches", {"client": "77", "requests": requests})).count("'settled'") == 1000
until("the observer's log", lambda: site.has_logged(OBSERVER, "acknowledged"))
assert not IS_CONTROL or site.balance(OBSERVER)
site.stop(*lost, OBSERVER)
site.empty(*lost)
site.start(0, 1, 2)
site.start(OBSERVER, program=OLD)

recover = ["recover", "--dir", site.dir]
said = until("a proposal", lambda: "--continue-from" in (it := site.cli(*recover)[1]) and "not answer" not in it and it)
print(said)
if "MORE THAN THESE DISKS" in said:
    verdict()
assert site.has_logged(OBSERVER, "acknowledged")
site.recover()
print("the observer serves again:", site.ready(OBSERVER, seconds=20), site.last_words(OBSERVER))
verdict(
    site.gained(201) != 1000
    and "recover did not mention the observer, whose log held 1,000 acknowledged payments, and dropped them"
)
